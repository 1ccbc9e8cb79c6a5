# `recover --without-logs` hung the nodes once the first generation had retired

- **Found by:** a model that tested the recovery commands.
- **Symptom:** Running nodes logged `metadata_discarded` in a loop that never yielded, and counted as down.
- **Cause:** A cursor at version 0 looked for lost versions before it moved to the oldest generation. It then failed at that generation's gap, and the
  metadata follower started again from 0. All tests ran in a generation that begins at 0.
- **Fix:** The cursor moves to the oldest generation first.
- **Test:** `ForcedRecovery.StorageOutlastsAllLogsAfterTheFirstGenerationHasRetired`.
- **Cost:** None.
