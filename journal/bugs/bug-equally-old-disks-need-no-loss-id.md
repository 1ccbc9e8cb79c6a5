# Open: equally old disks lose commits without a loss id

- **Found by:** models that tested and read the [forecast of losses](bug-recover-omits-possible-loss.md).
- **Symptom:** A log is absent, the running logs and storage nodes have equally old disks, and all other nodes have restarted. `recover --accept-data-loss` prints the last kept version,
  lists no loss, and discards the later commits.
- **Cause:** No reply differs from that of a current cluster after a power loss that destroyed a log's disk. Copy all disks of such a cluster, let the original commit with all of its logs,
  and restore the copies without that log: the controller sees the same bytes. So a rule that requires an id here also requires one after that power loss.
- **Failed attempt:** The forecast listed "any commits after version V" whenever no continuous log ruled them out, which takes two lines in `make_forecast`. The test below then got its loss.
  But on real processes, the plain command no longer restored service after a restart of all nodes with one current log, which `docs/operations.md` promises and 0.2.0 did. It also refused a cluster whose
  storage nodes had all kept running. Seven other tests of the forecast failed, among them `IsEmptyAfterAPowerLossIfTheRemainingLogIsCurrent`. The change was reverted.
  It is the only complete fix, and means a second run of the command in each such recovery. Any accepted id also makes running clients fail, although these recoveries usually lose nothing.
- **Rejected without a test:** Storing the committed version periodically, in the register or on each node. That would reveal the loss only if one running disk is newer than the others by a whole period.
  It also adds periodic synchronous writes to idle nodes, and in the register it would make the coordinators' snapshots of different instants disagree.
- **Test:** `KnownIssueOfForecast.EquallyOldDisksNeedNoLossId`, an expected failure.
