# A damaged former copy seeded a team

- **Found by:** a model that retested the use of [former copies](bug-quarantined-former-copy-unusable.md), in 2 of 2 runs.
- **Symptom:** A quarantined table is damaged. The team that it seeded acknowledged commits until its only replica found the damage. The next `recover` could only empty its shards.
- **Cause:** Nothing scrubs a quarantine, and the conversion read only the private keys. Also, the controller narrowed the suspension of all teams to a list while the salvage
  was pending. The seeded team was not in that list, so it acknowledged blind writes before it had a replica.
- **Fix:** The node verifies the former copy first, and no longer offers one that fails. All teams stay [suspended](../../docs/design/recovery.md#suspended-teams) until the
  controller has read the salvage, so a seeded team takes commits only once a member follows its stream. A verification before the salvage would instead keep the whole
  cluster unavailable while it runs, and would not cover a copy that fails to open afterwards.
- **Tests:** `DamagedLastFormerCopy.SeedsNoTeam` fails without the verification, and both `UnreadableLastCopy` tests fail without the suspension. On real processes, the writes
  to the seeded team time out, and every write that was acknowledged after the acceptance survives the next `recover` (two runs).
- **Cost:** The team is unavailable while the node reads the whole copy. After each salvage, all writes wait for the next register update, which starts every 250 ms.
  The controller also records unseen members for `drain` until then.
- **Limits:** A stranded seed had [the same bug](bug-damaged-stranded-copy-seeds-team.md). An older controller does not keep the suspension. `recover` exits before the verification
  ends, and `status` reports a failed one as copying, with the suspension and the advice to run `recover`.
