# A truncated backup object stayed listed as restorable

- **Found by:** a model that tested real processes.
- **Symptom:** `backup status` listed versions whose restore failed with `data_corrupt`, until the audit's reads reached the object. That takes days in a long chain.
- **Cause:** The audit's listings compared only names.
- **Fix:** A listing returns sizes. The audit compares those of data objects with the manifests, and those of manifests with their sizes when it read them. The digest of a segment's marker includes the sizes.
- **Tests:** `LongBackupChain.TheTruncationOfAnyObjectEndsItsWindowWithinOneRoundOfListings` and `truncated_object_stays_restorable`. Two tests used a truncation as damage that no listing shows. They now use a flipped bit and a read error.
- **Cost:** One `stat` for each listed file of a directory. Older markers no longer match, so the audit reads each manifest once more.
- **Remaining:** A loss stays listed for up to one round of listings. A store that lists no sizes still depends on the reads.
