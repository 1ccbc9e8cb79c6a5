# Open leads

The README lists the open bugs that have a script. These have none. Models that tested or fixed the code reported them, from reading
unless a line says otherwise. Paths are below `src/`.

## Bugs without a test

| Bug | State |
|---|---|
| A log that resumes with its memory loses commits that no reachable node has seen. | Undetectable; `bug-survivor-hides-resumed-log.md` has the argument. |
| An old majority that is cut off with its logs serves on after `force-coordinators`. An abandoned history that returns with its own majority wins. | Neither can be informed. |
| A client whose view comes from a node of 0.2.0 misses a restore. A controller of 0.2.0 gives up logs before a listing. | Sending `skipped_versions` with each read version would end the first. |
| A node of an abandoned epoch that wins the election blocks it for 20 s (11 of 30 restarts, before it was made to exit). It can get a view before it exits, and quarantines its logs. | `survey_register` may stop at a majority before it sees the contradictions. |
| `recover` from old logs and storage removes a newer tenant unlisted (seen twice). | Not attempted. `forecast_losses` fetches former tenants only after a metadata reset. |
| A zone and then a transferred member are lost, and the source's last member is drained or full. Swapped shards stay held after the lost nodes are drained (3 of 3). | A regression of c480384, not attempted. `shard_mover.cpp` counts a survivor that `plan_member_transfer` rejects. |
| A frozen spare held the logs until all growth failed (3 of 4). | 3d83986 may fix it, but the script also passed once before. Its change of `leave_team` has no test. |
| A second block of connections among three machines stops commits for 5.5 to 6.9 s (3 of 3). | `check_links` needs a third node with a link to the silent one, and earlier resignations misrank the candidates. |
| A wrong clock on the controller refuses administrators, and one zone with most nodes decides the median (3 of 3 each). | `ControllerHost::follow_fitness` ignores clocks. `ClockComparison` should count zones. |
| The README's other entries without a script. | The `bug-*.md` files of their fixes state these limits. |

## Fixes that no independent model has tried to break

On real processes: 264d810 (abandoned minorities; its changed tests are also unreviewed), 3542574 (possible losses), fc6bc57 (drain of a newer node), 5007ee1 and 3d83986 (stalled members), 9d6a20a (lagging teams), be1bec1 (memory),
603c298 to 6567287 (quotas), 526df63, de82afd and b1f2b6c (revocations and handshakes), the advice of `force-coordinators`, and any later change.
The fixes of a closed engine, of point tombstones and of a full source were barely exercised.

## Tests

- `CopyInvariants` exempts drained or expired absent members, counts a transfer's source by its flags, and skips unrecorded moves. **Since c480384 it is
  less strict** for absent members while logs lack space, for members that have just returned, and for swapped moves after a history branch.
- **Since 3542574, five assertions of `salvage_forecast_test.cpp` are less strict:** `count_range_losses` ignores possible losses. No test pauses a witness during `recover`.
- `test_revocation_fails_until_the_generation_has_it` accepts any failure, and never checks that the credential is refused.
- At 714633b, the tests caught 350 of all 355 seeded bugs. `client_keeps_view_of_lost_history` was caught in a later run, so it may depend on the seed. These need tests:
  `retired_node_gets_a_log` (a `PlacementTest`), `coordinator_keeps_stale_value` (`RegisterReplica::learn`), `log_trims_uncommitted_tail` (the trimmed version),
  and `reset_awaits_no_storage_node` (one complete team and one absent).
- No test covers the refusal of `credential revoke` beside 0.2.0, or probably the commit proxy's refusal of a read version from before a salvage.
- Never seen failing: `NamesMissingCoordinators`, `FrameOfAFailedSync*`, `MemberTransferOutlasts*`, `ClockProblem.*`, and the final watch test of 603c298.
- Since the distributor leaves a node without storage links, `ExpiredDeletionUnlocksItsTenantDuringOtherDeletions` cuts off every stateless node. No second model has checked that.
- `FaultBudget` takes its tolerance from the first coordinator count, so a rare seed may wipe two of four.
- The `calibration` scenario needs a fleet. Some process tests assume that no recovery happens.
- `AddedMachinesEndARestriction` fails with seeds 61 and 77, where the tenant refills a small node just before the test's only sample.
- Two commit gaps of 5.4 and 6.6 s in `independent-histories.md` stay unexplained; their records are gone.

## Leads

| Area | Lead |
|---|---|
| Recovery | `confirm_loss_of_logs` records an outdated `--accept-loss` id, so clients probably get `history_diverged` without a loss. |
| | `compute_loss_id` omits the newest known version, so an id probably stays valid when the loss grows. The forecasts of the command and of the recovery can differ. |
| | Accepting one team's abandoned copy may drop tenants of another's. Two frozen idle coordinators left `fully replicated` true for 110 s (seen). |
| | Revoked servers at most coordinators' addresses win a dispute about revocations. Silent sockets can fill the handshake limit. |
| | An old disk that lacks a log, with a restart of all nodes, needs `recover` although every node is present (seen twice). |
| | A resumed machine that is itself the controller was not tried. No recorded run moved a resolver boundary. |
| | An old sole coordinator that is no longer a member needs a restart with the current cluster file. |
| Storage | With a user quota on storage nodes only, growth may never be refused while the ballast is intact. |
| | On a completely full disk, a batch of over 1 MiB waits and holds the logs. A full disk takes 60 to 90 s to count as a stall. |
| | A node that was paused through 182 restarts still reported a stranded copy after 15 s (seen once). Damage in sparse tables may overlap across members. |
| Drains | `drain` of a dead node that was already replaced failed with "no node has the address" (seen once). `status` reports a stranded copy in every member transfer. |
| Quotas | Tenant sizes are sampled for at most 250 ms, so those of large tenants may fluctuate. Floods on slow disks were not tried. |
| Clients | `verify` hung for 170 s after its cluster was killed (seen once). A deletion's emptiness checks ignore the request's expiry. |
| | Conflict ranges and size estimates above `\xff` fail with 2004 although system keys are enabled. An empty `CIRRUSKV_TENANT` counts as unset. |
| | Attempts that set a read version or begin with a watch bypass the admission of reads. A queue benchmark with 16,000 clients timed out, also before the read reservations. |
