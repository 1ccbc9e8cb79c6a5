# Wrong assumptions about S3 servers

- **Found by:** a model that read the code.
- **Symptom:** The image could verify no TLS server. A bucket with Object Lock would refuse each PUT. Retention listed all deletion markers of a versioned bucket. Uploads below 280 KB/s timed out.
- **Cause:** The package lacked `ca-certificates`, requests lacked `Content-MD5`, listings began at the first key, and each transfer had 30 s.
- **Fix:** The package depends on the certificates, each PUT has the digest, and retention lists from 1,000 sequence numbers before the oldest. A transfer times out only without progress, and a worker shrinks its objects while their uploads are slow.
- **Test:** `test_each_upload_has_the_digest_that_object_lock_requires`, `test_installation.py`, `ObjectDirectoryTest.AListingStartsAfterAName` and `ObjectSizeLimit.*`. Amazon S3 itself and the image remain untested.
- **Cost:** One MD5 pass over each object, outside the event loop. A hung upload of 8 MiB is noticed after 74 s instead of 10.
