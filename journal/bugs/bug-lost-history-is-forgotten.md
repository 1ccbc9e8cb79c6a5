# The register forgot which recoveries had lost commits

- **Found by:** a model that tested the operator's tools (`diverged_copy_deleted`), and one that tested the core (`lost_history_is_forgotten`).
- **Symptom:** a storage copy or a log with lost commits was deleted if it returned after 22 further recoveries.
- **Cause:** the register kept 16 retired timelines, and an unlisted one counted as an ancestor.
- **Fix:** it also keeps the last 32 timelines that may have lost commits. A copy from before those counts as diverged.
- **Test:** `LastCopy.DivergedCopyIsQuarantinedAfterManyRecoveries` failed before the fix.
- **Cost:** two new fields, and up to 32 more timelines in each view.
