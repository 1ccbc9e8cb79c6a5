# A resumed log loses no commit

**Problem.** A log whose machine resumes from a memory snapshot says that it never restarted. A recovery took the lowest version of such logs, and
checked it only against storage nodes and metadata followers, whose knowledge trails the commits. In the known issue's test, the proxy that had
acknowledged the lost commit was still running.

| Option | Result |
|---|---|
| The proxy's version in each heartbeat | Not enough: a heartbeat is up to 100 ms old, and the recruitment ends the proxy before the recovery is final. |
| A record that outlives the roles (`CommitWitness`), read after the fence (`WitnessPoll`) | Chosen. The query overlaps the recruitment, and is awaited only if a group has one continuous log. |
| Keep the minimum of the continuous logs | Rejected by reasoning: the other logs hold the last commit without knowing that it is committed, so a resumed log and a crashed proxy lose it. |
| The maximum of a group | Chosen. One log may then be the only source of the tail, so a source that fails counts as absent (`TailSourceFailures`). |
| Detect the resumption by clocks | Not built: a hypervisor may restore them too. |

**Who has kept running.** Having a view was the old test, but a surviving controller sends its last view to restarted nodes. The view now says whether
its generation had ended. Likewise a new machine counted as a restarted zone once it had recorded a generation; the generation at its start counts now.

**After `force-coordinators`** a sole log decides, as an unproven recovery, only if the command could reach none of the others
(`LogGroup::abandoned_replicas`). The operator has accepted that loss, and a log that returns with later records keeps them.

| Rule | Result |
|---|---|
| Always wait for a second log | It broke the released procedure for two lost machines of three, and 19 tests. `recover --accept-data-loss` would then accept the same log. |
| Any pending incarnation waives the second log | Too wide: it gave up a log that had answered the command, and failed before the fence. |

**The fault.** The simulator cannot copy a process. `MemorySnapshot` restores the disk, and clears `has_restarted` in the fence replies. It is a
script, because unrelated faults could remove every witness, after which a loss is permitted. 150 seeds of `resumed_log` and 300 ordinary ones passed.

**Changed tests.** `RecoveryVersion.EndsAtTheLowestContinuousReplica` and `WithoutAWitnessTheNewerLogsAreQuarantined` asserted the old rules.
`EvidenceDuringTheRecruitmentEndsTheAttempt` and three tests of `RestoreWithRunningLog` needed a sole log to decide without a witness.

**Not measured:** the duration of recoveries before and after. The seeds' limit of 5 s holds.

## A view is no evidence of a running generation

At first a process counted as a witness once it had received the view of a generation that had not ended. A shift of the random draws let
`OneLogDoesNotDecideWithoutAProcessOfAnotherZone` show the gap: six nodes restarted and registered 20 ms after the crash, the controller ended the generation
after 50 ms, and one log then decided. A resumed controller would keep that window open for its whole failure timeout.

| Option | Verdict |
|---|---|
| The controller marks the view as ended at the first disconnection. | A machine that lost its power closes no connection. |
| A process counts after it has held a running view for some seconds. | A timer decides, and a new cluster has no witness at first. |
| The process asks all logs of one group whether they are open. | Chosen. It costs three requests in the life of a process, and no new message. |

The same shift showed that a controller resigned every 20 s while it waited for an operator's choice between two histories, so that `status` briefly lacked
the advice. It now keeps its term.

## Review

A model that had not written the confirmation read it against this page, and found no defect: a timeout or a closed log fails it, and each role records a version in the turn in which it sends it.
A witness proves only that it has kept running, so one without a transaction role may know of no commit, which is the limit that the guarantees state. The review ran no new test.

## A witness that restarts

An independent model restored all disks but one without marks. The recovery waited, because a running storage node knew a later commit. That node then restarted, its report fell to its durable
version, and the same controller served without the commit (4 of 4 runs on real processes).

| Option | Verdict |
|---|---|
| Keep the maximum in the controller | Needed for the first 500 ms, but a blocked controller resigns after 20 s. |
| The witness or the fenced logs store the version | A new file or log record, and it is lost with that one disk. |
| The register stores it with the generation | Chosen. It is written only while the logs of a group that have answered all lack it, and after the nodes have had time to register, because a write gives an old register the newest stamp. |

Current logs end the wait, and a plan lists the commits up to that version as a loss. Tests: `RestartedWitness.*`; the model's script now passes. If the witness and the controller both fail within
those 500 ms, the version is still forgotten.
