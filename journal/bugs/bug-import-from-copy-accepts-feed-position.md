# An import from a copy of the cluster accepted that copy's feed positions

- **Found by:** a model that tested the operator's tools, with `import_from_snapshot_copy_accepts_feed_position`.
- **Symptom:** A subscriber with a position of the copy skipped 10 of 11 changes without an error.
- **Cause:** Only another instance id caused the gap of versions, and a copy of the disks has the same one.
- **Fix:** Another incarnation causes it too, and so does a restored version above the cluster's.
- **Test:** `FeedAfterRestore.APositionOfTheSourceFailsInACopyOfItsCluster`.
- **Cost:** The restore of a tenant with feeds from an earlier incarnation raises the version, with one recovery. A copy without a mark whose versions are below the cluster's is not recognized.
- **Open, not reproduced:** With copied disks, each restart advanced the version by a random 2^40 or more, and the copy's position failed with 10502 in the one run that reached the read. A copy that continues without such a restart was not tried.
