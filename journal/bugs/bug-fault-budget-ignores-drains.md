# The simulator could wipe two of four coordinators

- **Found by** a model that read the simulator. No seed is known to have failed.
- **Symptom.** After a drain had reduced five coordinators to four, `FaultBudget` still admitted the loss of two zones, which no promise covers.
- **Cause.** It took its tolerance from the coordinator count at the cluster's creation.
- **Fix.** `FaultContext` sees each write of the register. While a drain has reduced the set, lost zones must stay a minority of it. A set that shrinks
  in a cluster without drained nodes changes nothing, so that such a bug of the product still fails a seed.
- **Test.** `FaultBudget.FollowsTheCoordinatorCountThroughADrain` fails without the fix.
- **Cost.** The simulator decodes each vote request once more.
