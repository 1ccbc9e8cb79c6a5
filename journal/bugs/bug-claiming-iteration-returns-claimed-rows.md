# A further page of a claiming read returned the rows of other attempts

- **Found by:** a model that tested the clients (`claiming_iteration_returns_claimed_rows`).
- **Symptom:** with a binding's default streaming mode and items of 2 KiB, eight consumers received 500 items 1,788 times. The duplicates conflicted, so no item was committed twice.
- **Cause:** a binding requests a further page as the range after its last row. The attempt had no claim there, so if others held those rows, the client read them without a claim, as for a first read.
  It did so too if all rows that it had just claimed were newer than its read version.
- **Fix:** any earlier claim in the queue permits an empty result. After claims of newer rows, the search continues at the next row of the read version.
- **Tests:** `Claims.AFurtherPageHasNoRowOfAnotherAttempt`, and the script: 500 items, 500 deliveries.
- **Cost:** after a claim, a read of another part of the queue is empty while others hold all its rows.
