# Restored nodes never find their own coordinators

- **Found by:** a model that tested the operator's tools.
- **Symptom:** All coordinators were replaced after the snapshots. The restored cluster stayed down, also after
  `force-coordinators`.
- **Cause:** The cluster files lie outside the snapshots, and named only nodes that the restored disks had never made
  coordinators.
- **Fix:** A node without a controller or a view also contacts the coordinators of the last view on its disk.
- **Test:** `SingleHistory.RestoredNodesFindTheCoordinatorsOfTheirSnapshots` fails without it. The script passes.
- **Cost:** None.
