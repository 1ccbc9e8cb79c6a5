# A claiming read returned fewer rows than its limit

- **Found by:** a model that read the claims of 0.5.0.
- **Symptom:** a read with a limit above 1,000 returned 1,000 rows and `more`. One of an attempt that held later rows also ended early. `asList` of the Java binding ignores `more` if it has a row limit.
- **Cause:** the client sent one claim for each shard, which the node limits.
- **Fix:** a read with a row limit and no byte limit claims further rows until it has reached the limit or the end of its range.
- **Tests:** `Claims.AReadWithoutAByteLimitFillsItsRowLimit`. `Claims.AnAttemptsOwnClearsAndClaimsHideNoRow` now expects three rows for a limit of three, not two. Not run through Java.
- **A regression of the fix:** the node also returns rows that the attempt has cleared, so after a clear of 20,000 rows, a read with a limit of one claimed each of them, and never committed.
  A model that tested the fix found that (`claiming_read_claims_cleared_rows`). After a request that adds no key, the search now continues at the next row that the attempt sees
  (`Claims.AReadPassesManyRowsThatItsAttemptHasCleared`).
- **Cost:** one request for each 1,000 rows. A claimed row that is newer than the read version still counts towards the limit.
