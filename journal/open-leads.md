# Open leads

[Known issues](../README.md#known-issues) lists the open bugs, each with its test. Models that tested or fixed the code reported the items here, from reading unless a line says
otherwise. Paths are below `src/`.

## Bugs without a test

| Bug | State |
|---|---|
| With a client of 0.2.0, reads of the tenant map add no conflict (seen). | The guarantees require a client of 0.3.0 or later. |
| A node that is silent for over 4.5 s gets a handshake from each TLS client. | The [benchmark](bugs/bug-slow-node-gets-handshake-storm.md#open) depends on CPU time. Neither that fix nor [the second link check](bugs/bug-link-that-is-silent-once-ends-generation.md) has run on the fleet. |
| With old logs and a whole absent team, `recover` advises only the command that gives up that team's rows. | [The manual names the safer one](bugs/bug-plan-ignores-commit-marks.md). It was found too late for a fix. |
| If most zones share a wrong clock, `status` blames the others. | No comparison can tell which are right. |
| A power loss zeroed a cluster file on ext4 with `data=writeback` (seen once). | [Fixed](bugs/bug-replaced-file-is-zeroed-on-ext4-writeback.md), unless the process is also killed between the rename and the directory sync. |

## Leads of the testers of 0.5.0

- A log that the controller cannot connect to stays untrimmed if no spare is reachable.
- A new backup manager that cannot read the newest manifest [gives up its restore points](leads-of-losses.md). `backup start` of 0.4.0 still resets a retention (seen).
- A restore of snapshots ignores ids that only the backup has.
- After a restart of all nodes, a quiet team reads up to 35 s of other teams' log. Two of nine runs on saturated cores stopped for 5.6 s (seen).
- A rebuild's spool can exhaust a log's disk if they share it.
- With two coordinators stalled for 0.9 s at a time, no commit with a time to live succeeded (seen once, before the last clock fixes). Long expiring keys may starve fetches through `has_deadline_backlog`.
- A client that is frozen for over 10 minutes may get 1022 after a lost reply.
- A growth restriction can cancel a half-finished evacuation that uses the margin. The choice of the team to evacuate ignores space. A compaction above a disk's reserve briefly makes its team full.
- The mock S3 servers of the scripts ignore `start-after`.
- A client that is opened with a connection string stores no incarnation, and logs no warning.
- A storage node behind 8 Mbit/s did not catch up with a burst of 5 MB in 30 s (seen).
- A blocked connection together with a restart of the controller stopped commits for 5.1 s in 1 of 72 simulated runs. The fleet's recovery for a resolver that seemed silent is not explained.
- Once, at a load average near 60, `status` said `NOT fully replicated` within 0.3 s after it had said `fully replicated`, just after a generation retired. The problem's text was lost, and 12 tries
  did not repeat it. `test_cluster_spreads_after_a_restart_with_labels` assumed that two calls agree; it now checks the text of a call that reports full replication. No second model has reviewed that.
  The probable cause is the retirement's write of the register: until its next heartbeat, a coordinator `has not stored the current cluster state`. A poll of `status` showed that line once, as a recovery began.
- After five partitions, three commit proxies stayed on two of seven stateless nodes for over 65 s (seen once). A penalty outranks contention in the placement.
- A member that has not persisted its first version cannot report one, so a power loss with a dead teammate then needs `recover`.
- A running member with a later epoch or an unrelated incarnation still counts as absent after a power loss. The probe of `backup start` may delete a running writer's temporary file.
- In 9 of 491 model cases, a first claiming read returned rows of other consumers (seen; 154 of 1,089 before its fixes). Each had newer or self-cleared rows, and should cost only a conflict.
- 30% packet loss in an availability zone plus a lost machine stopped commits for 2.5 and 2.6 s on loaded cores (seen).
- A transaction took up to 148 s on saturated cores, probably behind a hot key (seen once). Logs may fill in the 15 s before a slow member is suspected.
- After killed copy commands, full replication took 56 s in an upgrade (seen once). Python subinterpreters were not tried with several network threads.

## Failing seeds

| Seed | Failure | Cause |
|---|---|---|
| 740004858 at 69157a11 | A rebuilt member is 44 s behind at the deadline. | It opened its copy only after 66 s, and then replayed its spool at 1.5 times the rate of the writes, always waiting for memory. It was still advancing. Why it was that slow is not known. |
| 940005835 at 2f2c4277 | A transaction takes 1.016 s during another tenant's flood; the limit is 1 s. | Each proxy grants its base credit before it knows the rate of a very slow team: [analysis](bugs/bug-three-seeds-of-0.3.0.md). |

## Fixes that no independent model has tried to break

A model only read these branches, and did not reach them on real processes: the refusal of ac9e3710, the confirmation of a read version in d861f1fa, and the hung disk in c2ca5f2e.
No independent model has tested the periodic check of a damaged copy's free space. A model had 20 minutes for 46896d04, 5402fa63 and 31cb4985, and 6 for d4b6bbe7.

## Tests

- `CopyInvariants` exempts drained or expired absent members, counts a transfer's source by its flags, and skips unrecorded moves. No seeded bug exercises most of its narrower exemptions.
- `AddedMachinesEndARestriction` permits a second restriction with three new machines.
- `test_full_disk_refuses_only_growth_and_a_clear_ends_it` failed once at a command, whose message was lost, and then passed 8 of 8 runs.
- After a committed member transfer, `StorageInvariants` accepts a trim that all unreleased members of the source retain, even if that is one. It required a majority before.
  The exemption stays open if every metadata follower loads a snapshot instead of the delta that ends it.
- `RegisterInvariants` does not see the register requests that the operator sends.
- `test_protocol` fails on a field that is not pinned, but not on a message that is not listed.
- The final watch test of 603c298 was never seen failing.
- The `calibration` scenario needs a fleet. Some process tests assume that no recovery happens.
- No test covers the retirement check's refusal of discarded metadata, or the recruiter's call of `record_recruited_log`.
- Exhausted file descriptors and failures of the kernel's writeback are missing from the latest recorded histories.
- The reproducer `many_conflict_ranges` counts any recovery as a failure. It failed 1 of 4 runs at 7616ffad. At 7defc95 it failed 3 of 3, by a planned recovery for a changed load.
- Two random runs at 2f2c4277 ended as hangs, without their final audits. Each wiped a coordinator and restarted all nodes within 6 s, which needs `force-coordinators`, as `status` said.
  Without wipes, a history of 1,050,774 attempts at 95c8b50a had only 184 reports of aborted blind writes. That checker ignores the read conflict of a watch; the 184 were not examined singly.
- Two commit gaps of 5.4 and 6.6 s in `independent-histories.md` stay unexplained; their records are gone.

## Leads

| Area | Lead |
|---|---|
| Backup | A time within seconds of a failure often has no time sample, so `restore --time` refuses it (17 of 42 such times). See `review-of-backups.md`. No seed restores to a time. |
| Recovery | `recovery-plan.md` has the limits of the plan. |
| | Beside a coordinator of 0.3.0, `status` advises `force-coordinators` instead of naming the version (seen). |
| | An old disk that lacks a log, with a restart of all nodes, needs `recover` although every node is present (seen; nothing was lost). |
| | Revoked servers at most coordinators' addresses win a dispute about revocations. |
| | A resumed machine that is itself the controller was not tried. No recorded run moved a resolver boundary. |
| | An old sole coordinator that is no longer a member needs a restart with the current cluster file. |
| | With old logs of an earlier generation, `recover --without-logs` named at most one of six affected tenants, with its warning that the list may be incomplete (seen twice). |
| | After `force-coordinators` on one of three machines, a log that never restarted can count as restarted, so `status` asks for `recover` (seen). `may_have_resumed_from_snapshot` probably counts a new node with a peer's view. |
| | Coordinators that ran during a restore refuse the new generation until they restart, and `status` then shows only `history_diverged`. |
| | While a recovery waits for its last log, a restarted storage node gets no view and does not catch up. An obsolete copy may then also fill a disk that a log needs. |
| | One corrupt read of `coordinator`, or of the only log's `manifest`, left a cluster of one replica unavailable for the 4 s of the test; a restart ended it (seen). |
| | A log node that registers, gets a view of the old history and dies before a lossy recovery may never block its drain: `record_unseen_logs_and_coordinators` skips nodes with a record. |
| | The quarantine of a former copy that is only outdated reaches the node's report one scan late. |
| | If a log node drops its role across a restart of all nodes, `status` advises `recover` and omits that node's unopened files (seen once). |
| | If no log serves the metadata, only space or another node ends a recovery's wait for a full log node. |
| | After staggered restores, `force-coordinators` refused a retired node (seen five times), whose machine `status` had asked for at least twice. Without it, one recovery stayed blocked. |
| | If an earlier group's only log ends early, copies wait. `recover` names `--without-logs`, but `status` does not (seen once). |
| | A restore of two teams stranded copies at a gap that apparently held no commit (seen in 3 of 8). A controller that dies during a salvage blocks its own drain, with a printed remedy (seen). |
| | If a long-absent machine returns while its team is down, `recover` offers its outdated copy as a loss (seen). If it stops again, `status` can advise `--without-logs`. `status` calls a failed seed "copying". |
| | Freed inodes or quota of a log node count only after a backoff of 30 s, which each failed retry doubles up to 16 minutes. `status` does not name the cause meanwhile. |
| | A node that is elected while it loses large packets does not resign for unanswered pings until its term commits. ENOSPC on a log of four nodes stopped commits for 5.3 and 5.6 s in two of three trials (seen on loaded cores). |
| | A spare that was down while all coordinators were replaced had not rejoined 20 s after its start with the old cluster file (seen once). A waiting `drain` followed another cluster of the same name at the same addresses (seen once). |
| | A term that ends between finding a forked history and recording it leaves no record. |
| | One log reply without a witness starts `team_wait_`, which then keeps a controller from resigning for unanswered pings or a blocked port. |
| | After 2 of 12 random restores at f3e28dd2, a spare still reported a stranded copy, as it did at 49daae83. A reinstatement for an outdated copy may raise `begin_version` above absent current ones. |
| | A restarted node of a waiting history can find the restored controller and exit with `history_diverged` (seen repeatedly). A client of that history can get this error although its history is kept (seen twice). |
| | If one team's seed is durable at a second loss of the logs and another's is not, `recover` lists all ranges, but keeps their rows (`DurableSeedDoesNotOutrankAnUnconvertedCopy`). A tenant that was deleted between the two losses may return. A copy that 0.2.0 wrote after a forced recovery has no `UnsalvagedFork`. |
| | For about 5 s after its team's removal, a former member reports a stranded copy to the controller, which delays its drain. |
| Storage | With a user quota on storage nodes only, growth may never be refused while the ballast is intact. |
| | On a completely full disk, a batch of over 1 MiB waits and holds the logs. A full disk takes 60 to 90 s to count as a stall. |
| | With a dead member and a recovery every few seconds, writes get `disk_full` for about 1 s (4 of 4): the hold timeout restarts with each distributor. Closed logs on a disk without an open log can block a nearly full team. |
| | A drain waits while `rename` fails with `ENOSPC` (3 of 3 with a shim, 0 of 7 on real full disks). Each interrupted migration of 0.1.0 values adds tables until one completes (seen). |
| | A removal of stored tombstones that runs out of space keeps what it has written: free space fell from 650 to 153 MiB (seen once). It was measured only up to 250 MB. |
| | A team that was evacuated for a slow disk forms again from the same nodes (seen twice). With over three zones, the planner misses a transfer that avoids its wait. |
| | A node that was paused through 182 restarts still reported a stranded copy after 15 s (seen once). Damage in sparse tables may overlap across members. |
| Quotas | Tenant sizes are sampled for at most 250 ms, so those of large tenants may fluctuate. Floods on slow disks were not tried. |
| | Under `--reads-per-second`, a point read [has no preference](bugs/bug-point-read-waits-for-throttled-scans.md) over throttled scans: beside 64, it waited up to 9 s (seen). On loaded cores, a clear took up to 19 s to count. |
| Clients | A read of `ttl_ms/` on nodes of 0.3.0 waits for its timeout (seen): they answer `unknown_service`, as a starting storage node does. |
| | `verify` applies `--timeout` to each phase and each group of shards, so it can take several times as long. |
| | Attempts that set a read version or begin with a watch bypass the admission of reads. A queue benchmark with 16,000 clients timed out, also before the read reservations. |
| | Discarded conflict counts have no age limit, so a job with one attempt every 4.5 s gains a reservation, and blind writes of its key waited up to 4 s (seen once). |
| | Under a saturated rate quota, a transaction of 0.2 s on a hot key took up to 54 s (seen). A client with `history_diverged` still gets size estimates until another operation reveals the loss. |
| | A full stderr pipe could block the network thread. One of 32 concurrent `tenant quota` commands took 32 s on saturated cores (seen). |
| | 10 s after the stop, a compiled callback that calls a finalized Python interpreter can still crash the process. Callbacks of a second interpreter, or of another runtime's generated code, are discarded then. |
| | A `__del__` that waits at exit for the effect of an earlier Python callback hangs. LeakSanitizer reports leaks when opens race the stop (seen). |

## An accepted plan can depend on a version that no log synced

`RecordedRecoveryKeepsTheLogsIfATeamFailsDuringTheRecruitment/0` failed for 2 of the fixture's seeds 1 to 60 at f3270ba9 (29 and 41). In both, the logs lose power while they write an empty batch
that storage nodes have already received: the accepted plan's newest version is 200 ms above the version with which the logs return. The test then cuts the power of one team.

| Seed | State once all nodes run | Why the plan stays void |
|---|---|---|
| 41 | No node has that version any more. | The new plan ends below the accepted one. |
| 29 | Only the other team has it, and counts it as committed. | The new plan lists a loss for the first team, which nobody has accepted. |

No acknowledged commit is lost, and the controller asks for a new `recover`. It cannot tell these logs from older disks, because the plan does not record which of its versions were known to be
committed. The test's expectation thus holds only if the power loss falls between two batches, so it now waits for that.
`PlanBeyondTheSyncedLogsLosesNothingIfATeamFailsDuringTheRecruitment` forces the other case, and checks that a second `recover` keeps every value. Both pass for the seeds 1 to 60.
A plan that recorded its committed version could continue without that command; it is not built.
Another model reviewed the two tests. They check the values as strictly as before. For a power loss during a batch they no longer require the plan to continue unattended, which
the manual does not promise either: a returning node that reveals a further loss voids a plan.

## The 20,000 seeds of 196a4ae4

Five of `--seeds 530000001..530020000` failed. All five causes are fixed.

| Seed | Violation | Cause |
|---|---|---|
| 530011307 | `recover` loses a row that a copy and the logs held | [A retired generation was not reinstated](moved-rows.md#open-copies-before-a-retired-generation). |
| 530010335 | `recover` lists all tenants as lost, although a copy and the logs hold them | [The last member was still opening its copy](slow-openings.md). |
| 530014456 | A member is unreachable and has no copy at the deadline | [The simulator overcharged an opening](slow-openings.md#the-simulated-opening-was-too-slow). |
| 530015501, 530017201 | A drained node keeps a role | [It was elected just after it had learned of its drain](bugs/bug-drained-node-stays-controller.md). |
