# An import from a copy of the cluster accepted that copy's feed positions

- **Found by:** a model that tested the operator's tools, with `import_from_snapshot_copy_accepts_feed_position`.
- **Symptom:** A subscriber with a position of the copy skipped 10 of 11 changes without an error.
- **Cause:** Only another instance id caused the gap of versions, and a copy of the disks has the same one.
- **Fix:** Another incarnation causes it too, and so does a restored version above the cluster's.
- **Test:** `FeedAfterRestore.APositionOfTheSourceFailsInACopyOfItsCluster`.
- **Second cause:** An unmarked copy with lower versions has the cluster's instance id and incarnation, and a version that it has passed. A run with copied disks missed this, because each restart
  advances the version by 2^40 or more. Two simulated clusters with one seed show it: `FeedAfterRestore.APositionOfACopyWithLowerVersionsFails`.
- **Second fix:** No content of an export tells the copy from the original, because the export may even precede the copy. So every source causes the gap, except the store of the cluster's running backup.
- **Cost:** The import of a tenant with feeds raises the version, with one recovery. So does its restore from a stopped backup or an earlier incarnation. Clones do not.
