# Four faults of the new space planning

- **Found by:** a model that tested [that fix](bug-transfers-that-do-not-fit.md) on real processes.

| Script | Symptom and cause | Fix | Test |
|---|---|---|---|
| `small_team_takes_large_spare` | A small team took the only large spare, and the large team kept two copies beside an idle small spare. Nothing exchanged members. | The small spare replaces a member that the other team needs. | `TransferSpace.SmallSpareReleasesTheLargeMemberOfASmallTeam` |
| `large_member_inflates_copy_size` | Compression now depends on each node's free space, but a spare needed room for the largest copy. | It needs room for the smallest, and the joiner prefers that source. | `TransferSpace.SpareCopiesTheMemberThatCompresses` |
| `maintenance_and_outage_leave_one_copy` | Depending on their order, a member in an outage took the minority's share beside one in maintenance, so both were awaited. | The members in maintenance count first. | `MaintenanceRepair.OutageOfAnotherAvailabilityZoneIsNotAwaitedToo` |
| `status_reports_full_replication_during_dissolution` | `status` counted the moved rows twice, and took a running dissolution for impossible. | It also counts as possible while shards move, or the donor is empty. | `TransferSpace.StatusIsNotFullyReplicatedDuringADissolution` |

- **Cost:** each pass of a rebuild over its sources begins with one query, which waits up to 250 ms for a silent teammate. `status` has a further problem for a repair that lacks space.
