# After a former copy failed its verification, an intact second one was given up

- **Found by:** a model that retested the [verification of former copies](bug-damaged-former-copy-seeds-team.md), in 2 of 2 runs. One run before 1845a138 used the second copy, and kept all rows.
- **Symptom:** Two members of a team of three hold former copies, and the accepted one is damaged. The next `recover` offered only to empty the rows.
  Accepting that loss left 2,949 and 2,975 of 12,000 rows.
- **Cause:** The first salvage removes the seed from its serving team before the verification. That team then has two members, so `is_needed_by_team` rejects the node with the intact copy.
  The salvage treated a copy that only lacked a node like no copy.
- **Fix:** A team stays deferred while an unused former copy holds a range that would become empty, even if that loss is accepted. `recover` names the
  [remedies](../../docs/disaster-recovery.md#quarantined-data). A verification before the salvage would keep the whole cluster unavailable while it runs.
- **Tests:** `FormerCopyChoice.SecondCopyWaitsForAReplicaAfterTheFirstFailsItsVerification` replaces the expected failure, which asked for the second copy at once. That would
  [leave the serving team with one replica](bug-former-copy-takes-replica-of-serving-team.md). `QuarantinedLastCopy.KeepsItsRangesDeferredAlthoughTheirLossIsAccepted` runs the salvage.
  On real processes, the acceptance exits 1 and empties nothing. After nodes are added, `recover` keeps 12,000 of 12,000 rows (one run).
- **Cost:** The ranges stay unavailable until the operator supplies a node, or moves the directory away.
- **Limits:** The acceptance takes effect if the node is down or does not list its copy within 2 s, and under an older distributor.
  A damaged former copy supplies no range, unlike a [damaged current one](bug-sole-damaged-seed-is-unusable.md).
