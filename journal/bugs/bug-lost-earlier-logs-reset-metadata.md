# Lost logs of an earlier generation reset intact metadata

- **Found by:** a model that read the recovery. A simulator test confirmed it.
- **Symptom:** `recover --without-logs` discarded the tenant map and the shard map, although the current logs held both.
- **Cause:** Any gap in the metadata streams caused a reset, even if a snapshot followed it.
- **Fix:** The controller reads the snapshot stream after the last gap, and resets only if it has no complete snapshot (`avoid_metadata_reset`).
- **Test:** `ForcedRecovery.LostEarlierGenerationKeepsTheMetadataOfTheCurrentOne`.
- **Cost:** Such a recovery reads one snapshot, and waits for a log that has it.
