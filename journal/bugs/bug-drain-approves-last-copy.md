# A drain approved the wipe of quarantined and stranded data

**Found by** a model that tested leads on the operator's tools.

**Symptom.** After all other nodes had returned on old disks, one node held the last copy of acknowledged commits, quarantined or stranded.
`drain` said that it could be wiped.

**Cause.** The blockers were only duties and teams, and ignored the node's disk.

**Fix.** A drained node scans its data directory, and its drain finishes only once that holds no log, copy or quarantine directory. It
quarantines a stranded copy that has outlived its history, so that the operator can move it. The register lists the nodes that have reported
such data, which therefore blocks the drain of a dead node too.

**Tests.** `Drain.QuarantinedDataBlocksItAlsoWhileTheNodeIsDown`, `Drain.StrandedCopyIsQuarantinedAndBlocksIt`,
`Drain.WaitsForTheDiskOfARestartingNode` and `test_quarantined_data_blocks_a_drain`.

**Cost.** A drain also waits for the deletion of the node's files, and up to 10 s for a dead node or a hung disk. It then finishes and says
that the disk was not checked, so data that a dead node has never reported does not block it.
