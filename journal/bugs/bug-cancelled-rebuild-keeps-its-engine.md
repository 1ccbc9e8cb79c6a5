# A cancelled rebuild left a whole copy on the spare

- **Found by:** a model that tested moves and repair (`cancelled_rebuild_leaves_spare_unusable`).
- **Symptom:** the spare kept 201 MB, and had no room for the next repair. A testing model also found that the marker of a cancelled copy blocked
  a drain (`cancelled_copy_blocks_drain`), which passes with this fix.
- **Cause:** a cancellation during the verification left an engine that no manifest named. Only a restart or another rebuild removed it.
- **Fix:** a node without a manifest cleans its storage directory when it leaves a team.
- **Test:** `InterruptedRebuild.LeavesNoFilesIfItIsCancelledDuringItsVerification` fails without the fix. In the script, the spare keeps 0 MB.
- **Cost:** none.
