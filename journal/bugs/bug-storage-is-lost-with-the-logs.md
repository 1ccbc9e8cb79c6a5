# No command served intact storage after the loss of a log group

- **Found by:** the model that wrote the salvage, as a limit. A model that tested the operator's tools reached it with snapshots a few seconds apart.
- **Symptom:** The recovery waited without limit, beside three intact storage copies.
- **Cause:** A recovery needed one undamaged log of each group, and the metadata exists only in the logs.
- **Fix:** `recover --without-logs` records in the register where each lost group ends, and readers treat the rest as trimmed. If that is the
  metadata's group, the new generation starts with empty metadata. The salvage rebuilds the teams and shards from the copies, and takes tenant
  names from the logs of earlier generations or from the memory of nodes that have not restarted.
- **Rejected:** Letting readers skip the lost versions. Two members at different versions would then both follow the stream.
- **Tests:** `ForcedRecovery.StorageOutlasts*`, `ForcedRecovery.UsesTheLogsOfAnEarlierGeneration`, and disaster seeds that wipe all logs.
- **Cost:** Every affected team is copied again from one seed. New fields in the register.
- **Left open:** Storage copies hold no tenant names, so without either source the tenants return as `recovered-<id>`. The intact frames of a
  damaged log are not used.
