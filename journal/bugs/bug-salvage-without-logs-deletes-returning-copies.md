# Storage nodes deleted the last copies after a salvage without logs

- **Found by:** a model that tested the salvage, and did not write the code.
- **Symptom:** Nodes that started after `recover --without-logs` had emptied their ranges deleted their copies.
- **Cause:** The metadata has a replacement version only if it lists an abandoned team, and the reset metadata had no team to abandon.
- **Fix:** A salvage without a shard map always lists the first team id as abandoned, so every older copy is quarantined.
- **Test:** `SalvageTest.RecordsTheReplacementVersionAfterAMetadataReset`.
- **Cost:** Disk space for the quarantined copies.
