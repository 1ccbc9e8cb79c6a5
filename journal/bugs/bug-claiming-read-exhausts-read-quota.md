# A large claim exhausted the read quota

- **Found by:** a model that tested the queues, with `claiming_read_exhausts_read_quota`.
- **Symptom:** Under 100 reads a second, a consumer of 1,000 rows never took one.
- **Cause:** It fetched each claimed row with a point read.
- **Fix:** From five keys on, it reads their range in pages, and drops the rows of other consumers.
- **Test:** `Claims.ALargeClaimSkipsTheRowsOfOthersAndCountsAsFewReads`.
- **Cost:** A page can have as many rows of other consumers as keys remain. Keys that the transaction has written still take point reads.
