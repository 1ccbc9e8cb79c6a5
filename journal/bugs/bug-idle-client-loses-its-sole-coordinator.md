# An idle client never found the cluster after its sole coordinator was drained

- **Found by:** a random seed, once drains were among the faults.
- **Symptom:** a read waited forever in a fully replicated cluster with one replica. It was not shown on real processes.
- **Cause:** the client's view came from the coordinator, which lost power during its drain and was wiped before the client's next
  check. A check asked only connected nodes and the coordinators of the cluster file.
- **Fix:** when those fail, a check also asks one proxy of the last view. A client whose coordinators and proxies are all gone
  still needs the new cluster file.
- **Test:** `LostCoordinatorList.ClientThatMissedTheChangeAsksItsFormerProxies` fails without the fix, and the seed passes with
  it.
- **Cost:** one more connection attempt for each failed check.
