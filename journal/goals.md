# Goals

The state at the end of the bug round, after its fourth landing. The product's last change is 1350caaf. All testers were models.
The README's known issues list the open bugs with their tests, and [the leads](open-leads.md) what is unconfirmed or has no test.

## Open losses and wrong answers

| Bug | State |
|---|---|
| Every node that starts after a power loss has an unmarked old snapshot, and one member of a team is absent (`OldMajorityKnownIssue.*`). | [No protocol can tell this](limits-of-lost-history.md#old-logs-and-absent-members) from a power loss with one dead machine. Commit marks closed the variants with a current coordinator, log or stateless node. Two narrow ones are fixable, and had no time: snapshots under 5 s old, and only storage spares being current. |
| A backup's mount that vanishes twice within three requests can make a restore choose an older state, or call an intact object missing. | One outage is handled. [The full fix](bugs/bug-flapping-mount.md#open) had no time. |
| A lost backup object stays listed until the next listing, and an unreadable one until the audit. | An hour and days at 40 TB, by arithmetic. |
| The fixture `RestoreWithWitness` once lost a commit. | [Probably fixed](leads-of-losses.md), but never reproduced. |

No fix exists for these, by argument:

- [A power loss that destroys all logs](bugs/bug-without-logs-loses-seconds.md) loses the commits that are on no other disk. The plan states the true bound.
- [Five limits of detecting a lost history](limits-of-lost-history.md), and [two of revocations](revocation-limits.md). The nodes' disks [hold the S3 secret](bugs/bug-backup-secrets-are-readable.md), with mode 0600.
- A wrong wall clock counts as an outage if [every coordinator reboots](cluster-clock.md) during it.
- A marker value of 0.3.0 in an engine that 0.4.0 has opened [looks like a header](bugs/bug-upgrade-alters-deadline-marker-values.md).
- An export of 0.4.0 has no completion marker. An unmarked copy of the disks looks like the original if that is silent. An empty mount point looks like an empty store at the first `backup start`.
- An import from FoundationDB cannot see a write without a conflict range that is undone between its passes: the source keeps no trace of it.
- The shell's `set KEY VALUE TTL_MS` [keeps its syntax](bugs/bug-shell-takes-last-word-as-time-to-live.md), and names the expiry.

## Speed

| Goal | Result | What stands in the way |
|---|---|---|
| Disk mix: 12,000 for each core at a p99 of 20 ms, in three of three runs | **Missed:** [10,066 to 11,007](cost-of-the-last-fixes.md) at 30,000/s, against about 8,000 for 0.4.0. The writing p99 is 19.5 to 20.2 ms, and 37 ms in a run with much steal. | [The table](disk-mix-at-20-ms.md). At 40,000/s the servers nearly fill their four cores, and the writing p99 is the wait for one. |
| Its peak: 16,000 | **Missed:** 10,486 to 13,934 | Storage takes twice its limit, in a flat profile of cache misses. |
| Fleet at 250,000/s: p99 of 200 and 350 ms, no recovery | Met for 5 minutes with 10 configured commit proxies: 84 and 242 ms. Missed in 45 s with automatic counts: 172 and 508 ms, and one recovery. | [The table](where-the-time-goes.md#third-run-commit-448877ee). Every commit waits for the slowest log. The hosts had half the steal of the previous run, so not all of the gain is from the code. |
| Fleet: 700,000/s | **Missed:** 548,000/s, from 391,000 | Sending takes 168 µs of a storage machine for each transaction. |
| A restore at half the rate of a bulk load | **Missed:** 130 MB/s against 457, from 37 | It passes through one process. |
| The scripts on slowdowns | All three pass. | |
| In memory, at least 0.3.0 | Met: 88,336 to 89,935 against 75,473 to 89,609. But 0.4.0 was no slower this time either. | |
| No cost for a lone client or a hot key | A lone client is unchanged. The 25% of `hot-range` [did not repeat](cost-of-the-last-fixes.md#the-hot-key): about 7% on a new cluster, with overlapping ranges, and 12% just after a peak load. | |

The fleet's figures are from the third landing. Its two bugs, the [handshake storm](bugs/bug-slow-node-gets-handshake-storm.md) and the [link that is silent once](bugs/bug-link-that-is-silent-once-ends-generation.md), were reproduced and reduced on one machine. Those fixes have not run on a fleet.

## Scripts

Every group ran once on 7b1524f3, on a loaded machine. Four small changes of the product followed.

| Group | Pass | The others |
|---|---|---|
| Losses | 21 of 23 | `without_logs_loses_seconds` is replaced by `Durations/UnpersistedCommits.*`. `repeated_restore_omits_lost_rows` twice did not reach its set-up, which needs a tenant on two teams; two further runs did, and passed. |
| Backups | 25 of 25 | |
| Security | 11 of 11 | |
| Faults | 15 of 16 | `lossy_availability_zone_stops_commits` had a gap of 8.6 s. Its firewall marks make every link between availability zones lossy; the project's corrected copy passes. |
| Limits | 26 of 26 | |
| Repair | 12 of 13 | `conversion_inflates_compressed_copy` had not finished its conversion within 90 s, and lacked no space. Under load, 1ec541d2, which had passed, took as long as 69157a11. |
| Quotas and clients | 21 of 21 | |
| Slowdowns | 3 of 3 | |
| The nine groups of earlier rounds | 181 of 190 | Four fail as at 0.4.0, without a loss: `old_coordinators`, `documented_errors_are_missing`, `failed_read_does_not_fail_transaction` and `watch_misses_reverted_change`. Three need an idle machine: `resolvers_livelock_*` and `log_loss_reconnects_tls_clients`. `native_client_needs_unlisted_package` found no built package. `revocation_limit_is_permanent` passes if its set-up accepts the exit code 1 for unknown ids. |

## The final check

| Check | Result |
|---|---|
| `.ci/run` | It passed on d4d6f8fc in 35 minutes. Only the journal has changed since. |
| Records against the promises | On 1350caaf, six histories with 484,032 attempts and 244 faults, four runs of the services, and 14 restarts of all nodes showed no unaccepted loss and no wrong answer. They cover durability, atomicity, isolation, errors, and parts of the clients, feeds, expiry, queues and recovery, but **not every promise:** no time bound, backup content, security, memory or upgrade. |
| Each checker for 5 minutes, on 1350caaf | All 12 pass with their default options. `operator` with `DISASTERS=1` failed at 7b1524f3, probably because it expects the backup and expiry to resume after a restore of snapshots. |
| 20,000 fresh seeds | **Not met.** Five failed among the first 5,000 or more at 69157a11: two for a bug of the backup, one for the growth of the coordinators, and one for a wrong check, all fixed. The fifth is [open](open-leads.md#failing-seeds). Seed 1148 then showed a regression, which is fixed. On the final code, 1 to 2,000 and 2,000 fresh ones pass. |
| All seeded bugs | **Not met:** 487 of 506 ran on 1350caaf, and two survive: `skipped_member_keeps_its_retention_version` and `recovery_ignores_metadata_positions`. The commit marks probably mask the second. [An earlier run](weakened-checks.md#seeded-bugs-that-survived) had 12 survivors. CI runs 24. |
| Stored data of the releases | At f9190dcf, 11 upgrades of data that 690f78b wrote before a kill kept all 54,766 commits. At 69157a11, so did six from cebbc8d4 and two from 7dbde59d, seven rolling upgrades passed, six of them with the library and the examples of 7dbde59d, and its backups restored. CI upgrades each format's archive, but builds no old release. |
| The README in a fresh clone | `make build`, `make run` and the first transaction worked at f9190dcf. |
| The guarantees against 0.4.0 | [Each wider limit](manual-review.md#limits-that-read-wider-than-in-040) is the recorded cost of a fix for a loss. One that was not is restored. The sentence that a wrong clock never loses data now excepts the limits of expiry; 0.4.0 stated those too, and contradicted itself. |

## Goals at the user's size

| Goal | Measured, on a loaded machine |
|---|---|
| A rebuild does not fill the logs. | They peaked at 134 MB for copies of 131 and 1,337 MB. The logs [spill](spilled-streams.md) the stream of a team without a majority of copies. |
| Commits resume within 5 s with 10 GB retained. | 1.4 s with 391 MB and with 3,679 MB. 10 GB was not run. |
| The backup lags under 5 s, and recovers from a stall of 30 s within a minute. | At most 2 s at 8 MB/s and 3 s at 80 MB/s; recovery in 5 and 32 s. On the fleet at 250,000 transactions/s it was at most 2.2 s, and 4.6 s under faults. |
| `backup verify`, retention and planning take under a day at 40 TB. | Extrapolated: 18 to 23 hours for each 40 TB stored, so **not** for seven passes, and 10 hours. Planning is only simulated. |
| Expiry has a p99 of 2 s with 30 million deadlines. | 1.7 s after the load, in one run. Restarts and moves were not run again, and simulated slow disks exceed 2 s. |
| No gap above the promises in 10 minutes for each kind of network fault. | Only shorter runs, with 44 faults, all within them. The witness layout exceeds 5 s in 2 of 200 simulated runs at 40% loss, and at 30% too. |
| The checkers `topologies` and `engine` are clean for 10 minutes. | They were, twice, at 045297df. |

## Testers

In the fourth landing, three testers took the histories, the clients and the operator's tools. They found six bugs, all fixed, and no lost commit or wrong answer in 3.08 million recorded attempts and 3.2 million further transactions.
Five more took the fixes, and **each found at least one bug:** 14 in all, and none a lost commit. Two were wrong answers: an old state after outages of a mount, and a plan that ignored the commit marks.
Nine are fixed. The other five are known issues: two for a flapping mount, two at quotas, and the advice of `recover`. So the testing has not converged.

## Costs

- The changelog has the upgrade steps, and each bug's file its costs.
- A commit with a time to live waits for a round trip to the coordinators: 85 to 96% of the plain rate, from 92 to 96%.
- After a restart of all logs, most members of each team are awaited without a timeout. So a power loss with two absent members or two destroyed disks of a team needs `recover`. Unmarked snapshots of different ages wait for it more often.
- A backward step of the clocks and the upgrade delay expiry.
- An added machine can wait 10 minutes for a transaction role. A slow member holds short logs for about 65 s.
- Beside many busy clients, a transaction waits up to 5 ms for shared packets, and closed loops with think time lose up to 15 or 18% (simulated).
- On a noisy network, a cut link takes 0.2 to 0.7 s longer to replace. A dead connection behind a TCP proxy lasts 4.5 s, or 30 s after a late answer.
- A silent holder's reservation of over 3 s can cause a false conflict.
- A restore takes about twice the memory.

## Limits of those results

- [The review of the weakened checks](weakened-checks.md) says which are restored, and which remain. Three repaired tests of seeded bugs call a function directly, and so cover less than their scenarios did.
- `LogInvariants` [excuses damage in trimmed segments](bugs/bug-log-check-scans-trimmed-segment.md). `WitnessLayout.PacketLoss*` has no bound of 5 s, and its known issue now uses 30% loss.
- The seeded bug `queued_deletion_loses_its_locks` is removed without a replacement, which a second model called weaker: its line matters if `synchronize()` takes over 2 s.
- Three known issues have no expected-failure test: the remaining handshake storm, `status` with a wrong clock of most zones, and the advice of `recover`.
- A known-issue script whose own wait times out counts as skipped.
- Some new unit tests of recovery and backup were not run against the unfixed code.
- The testers only read b8c2eed5, 466eab4f, 52b98995, 9ae1f7cc and 1fbfdb35, and did not reach the growth of the coordinators or the witness layout. No run had network latency, because the kernel lacks `netem`.
- Unreviewed: `uneven-disks` ignores `--engine model`, which has no tables to size its disks by.
- The spread invariant is [weaker than planned](confined-log-groups.md). Object Lock, `RAW_ACCESS`, the container image and the Kubernetes changes have not run against the real systems.

## Bugs that stay open

| State | Rows of the known issues |
|---|---|
| Tried, and fixed only in part | Old snapshots, the flapping mount, three feeds, many range clears, turns and point reads at a read quota, the sample of a small storage quota, the two starving retries, the handshake storm, the witness layout |
| No new attempt, because no fix of low risk was found; each journal file has the reasons | The three rows on full disks, range tombstones, the interrupted deletion of 0.2.0, both rows on expiry, four coordinators after a drain, the Python exit, slow uploads, the flood |
| No time | Tenant creations that starve a writer, the reverted change of a watch, the proxy that drops new connections, the frozen spare, the forgotten node's drain, the moved outcome record, the advice of `recover` |
