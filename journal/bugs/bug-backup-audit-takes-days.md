# A lost object stayed listed as restorable for days

- **Found by:** the review of the first audit, by arithmetic: 63 hours for a chain of 7 days.
- **Symptom:** `backup status` listed versions whose restore failed with `file_not_found`. A manager that moved more often than one round took never reached the old objects.
- **Cause:** The audit made one GET for each manifest and each object, eight a second, and kept its position in memory.
- **Fix:** `ListingCheck` lists segments of 512 manifests. It reads a segment's manifests once, and stores the digest of the listing in the name of an empty object, which the next listing returns. The manifests hold the positions of the listings and of the slow reads. One listing also skips a run of absent manifests, which took four requests for each.
- **Rejected:** A digest that the writer keeps differs from the listing after each failed task, and earlier backups have none. Digests in the manifest would add 8 bytes for each segment to every manifest.
- **Test:** `LongBackupChain.*`.
- **Cost:** Up to 16 listings a second, and one empty object for each segment. A loss still stays listed until the next round: by arithmetic 3 minutes for 7 days of two objects a second, and an hour for 45 million objects. Only the slow reads find a truncated object.
