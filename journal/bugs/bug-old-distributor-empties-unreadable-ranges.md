# A distributor of release 0.2.0 empties unreadable ranges without a listing (open)

- **Found by** a model that retested the [salvage of damaged copies](bug-sole-damaged-seed-is-unusable.md), in one run.
- **Symptom.** The log and stateless nodes run 0.2.0, and a newer node has the damaged last copy. `recover --accept-data-loss` times out and lists nothing.
  The cluster is then fully replicated without 3 rows. Before that change, it stayed unavailable.
- **Cause.** The node offers its readable ranges to any distributor. Release 0.2.0 has no loss ids, and empties the ranges that no copy holds.
- **Workaround.** Finish the upgrade before `recover`.
- **Fix.** None was tried. If the node hid its copy from that release, its salvage could empty the readable ranges too.
- **Test.** `DamagedSeedKnownIssue.CopyIsOfferedToADistributorThatListsNoLoss` is the expected failure. It checks the node's reply, and runs no older distributor.
