# A salvage repeatedly chose a damaged copy that had no space for its conversion

- **Found by** a model that retested the [salvage of damaged copies](bug-sole-damaged-seed-is-unusable.md), which caused it.
- **Symptom.** The logs are lost, and the newest copy has a damaged block and a disk that is 60% full. Each `recover` chose that copy and exited 0, and all tenants stayed unavailable,
  although intact older copies were running (4 of 4).
- **Cause.** The node offered its readable ranges whether or not it could copy them. Conversely, it described a copy whose scan had not ended like no copy, so an acceptance could empty readable rows.
- **Fix.** The node offers no copy if its files exceed the free space, or if its conversion ran out of space. `recover` names the node and the remedy with each loss.
  A member whose first scan has not ended keeps its team deferred, and `recover` names it too.
- **Tests.** `DamagedSeed.OlderCopyReplaces*`, `DamagedSeed.SoleCopyIsUsableOnceItHasSpace`, `DamagedSeed.NodeReportsItsPendingScan` and `SalvageTest.UnscannedMemberDefersAnAcceptedLoss`.
  On real processes, one acceptance serves all rows with one or two older copies (one run each).
- **Cost.** Two fields each in `CopyDescription` and `LossReport`. An accepted loss waits for one scan, unless the operator stops that node.
- **Limits.** The size of the files may exceed what the conversion needs.
  A user quota, or damage that only the seed's verification finds, costs one more acceptance. An older distributor neither waits for a scan nor names these nodes.
