# Losses that no protocol can prevent

Five limits of `docs/guarantees.md` were suspected to be bugs. For each, a model looked for a fix and found two executions that the deciding process cannot tell apart, one of which
another promise requires it to serve. These are arguments, not measurements.

## A resumed log whose witness held no transaction role

Log A resumes from a memory snapshot at version V. Logs B and C are down, and so is every process that knew of the later commit. An idle process W of another zone has kept running.

| Execution | What A and W hold | Required |
|---|---|---|
| The zones of B and C fail at V, with the transaction roles. | A has V, and W knows at most V. | Recover from A: commits survive and resume after the loss of two zones. |
| V + 1 is acknowledged, the same zones fail, and A resumes at V. | The same | Wait |

W can differ only if it hears of V + 1 before the acknowledgment. That makes it a fourth log, and the argument then holds with one more failure. All three replicas of V + 1 are gone in the second
execution, which is beyond the two tolerated failures. Storage nodes and metadata followers already close the gap a little later, and B and C keep V + 1 if they return.

The other half of that suspicion had a fix. A witnessed version was volatile for 500 ms, and [now is for one round trip and one sync](bugs/bug-fork-evidence-is-forgotten.md).

## Old logs and absent members

All nodes restart, except for a set S of members of one team. Every running disk ends at version V.

| Execution | Required |
|---|---|
| The power fails at V, and destroys the machines of S. | Serve: nothing is lost. |
| The logs are copied at V, and the team's other members stop. S persists V + 1. The power fails, and the logs return to their copies. | Wait for S |

The running disks are the same in both, so whichever S a recovery tolerates, it loses V + 1 in the second execution. A member whose version reaches the logs' end proves nothing, because that holds in both.
Safety thus decides for two absent members, where one stopped machine beside the old logs was enough for the loss. The cluster then waits, and `recover` loses nothing in the first execution.

One absent member M is still tolerated. The recovery then looks for any other evidence of a version above V:

| Source | What it knows after a restart |
|---|---|
| A log of another group, or a copy of any team | Its committed version |
| A node that has kept running | The position of its metadata follower |
| The register, or any node's identity | A later generation, or a version that an earlier recovery has witnessed |
| Every coordinator, and every node that accepts logs or stateless roles | Its [commit mark](bugs/bug-old-majority-ends-team-wait.md), at most 5 s older than its stop |
| A client that has seen V + 1 | It fails with `history_diverged`. It may not exist, and a tenant must not be able to stop a cluster. |

What remains is that no node which registers before the recovery ends has stored a version above V. Let D be the disks of all nodes but M at some time T, when the logs end at V.

| Execution | Required |
|---|---|
| The power fails at T, and destroys M. The other nodes start with D. | Serve: nothing is lost. |
| D is copied at T. V + 1 is acknowledged, and M persists it. The power fails, and the other nodes start with D. | Wait for M |

Each running process starts from the same bytes in both, and receives nothing from M. Only the clocks could differ, and they do not if the outage of the first execution lasts until the start of the second.
So for each run of the second there is an identical run of the first, and a protocol that serves in the first after any finite time loses V + 1 in the second. No stored value helps, because D contains all of them.
The same holds if some nodes are absent instead of restored. Restored disks need `mark-restored` for this reason, and a marked restore always waits.

Two narrower cases are not impossible, but are not covered. The logs may return to a time after the last marks, at most 5 s before the power loss; M must then have persisted a version at once, as at `SIGTERM`.
And the only current disks may be those of spares that accept only storage, which write no probe.

Waiting for M would close all of this. But then any dead storage node would make a power loss end in `recover`, which begins an incarnation, ends the backup's window and invalidates every feed position.
With 300 storage nodes that is the usual power loss. It is a choice between two promises, and the second condition of `check_members` in `team_wait.cpp` makes it.
Stricter conditions on the two members [were tried, and blocked ordinary power losses](bugs/bug-one-dead-member-blocks-power-loss.md).

## A new client and the 0.6 s

The client's file names X, Y and Z. X runs a history in which Y and Z are former coordinators, and those two are silent.

| Execution | Required |
|---|---|
| Y and Z were replaced and switched off, and the cluster later lost power. | Serve: a cluster file works while one of its addresses has a running node. |
| X was restored without a mark. Y and Z are the majority of a later history that has reused them, and are slow or cut off. | Wait |

The file and X's disk are the same in both, because a restart and an unmarked restore leave the same disk. Only a reply of Y or Z differs, and it may take any time. So every finite timeout fails the second
execution, and an infinite one the first. A longer timeout delays each client with an outdated file by that much. Stored evidence does decide: the `.incarnation` file after a forced command, which
[read-only clients now keep too](bugs/bug-unwritable-incarnation-file-is-silent.md).

## A cut-off majority of the old coordinators

The operator runs `force-coordinators` on a minority, while the majority and its logs are cut off from it. The majority receives the same messages as after a crash of that minority, when it must
resume commits. A lease would have to be renewed by the minority, whose crash would then stop the cluster. The command cannot wait for the majority either, since it exists for the case that this is gone.
So the manual has the operator stop those nodes. At the first contact they are fenced, and their disks keep the commits.

## Rows behind a gap in the logs

| Suspicion | Result |
|---|---|
| Rows between over 1,000 damaged ranges | [Fixed](bugs/bug-recover-gives-up-copy-for-one-table.md) |
| Commits in later logs, after the end of an old log | The mutations between that end and the later log are on no disk. |
| Commits after an earlier plan whose logs were old, for a copy from before that plan | The same: that plan took the versions above its logs from copies, so no stream has them. |

Mutations after a gap do not determine a state. An `add` has an unknown base, a row that the gap has cleared would remain, and a `set` may depend on a lost one. Applying them would give rows that no version
ever had, whereas the copy at the gap is exact. The plan lists the later commits as a loss that needs its id, and the logs stay in quarantine.
