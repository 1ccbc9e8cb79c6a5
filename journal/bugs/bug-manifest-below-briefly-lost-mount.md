# The backup listed a manifest that lay below a briefly lost mount

- **Found by:** the seeds 740003924 and 740004986 at 69157a11.
- **Symptom:** The status listed a version whose restore failed with `not_restorable`. In the first seed `backup stop` had succeeded, so nothing would have corrected it.
- **Cause:** The writer read the store's identity before and after it created a manifest. The mount vanished and returned between those reads.
- **Fix:** After the second read, the writer reads the manifest back. The two reads must not overlap, or one return of the mount could fall between them.
- **Test:** `BriefUnmount.AManifestBelowTheMountIsNeverListed`, which fails without it.
- **Cost:** One more read for each manifest in a directory. S3 has no mount, and is exempt: at 250 ms of latency a tester measured 0.8 s more lag with the read (one run).
- **Limit:** Two outages within one write, the second beginning between those two reads, still pass. The next manifest or the audit then finds the loss.
