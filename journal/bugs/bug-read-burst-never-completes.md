# Hedges of queued reads filled the client's link

- **Found by:** a model that tested the clients (`read_burst_never_completes`).
- **Symptom:** 400 concurrent reads of 100 kB over 100 Mbit/s never completed, and received 750 MB in 60 s.
- **Cause:** each queued read went to all replicas, and was abandoned and sent again after 1.5 s although the replicas were replying.
- **Fix:** beyond a burst of 32, hedges that overtake nothing are limited to a tenth of a team's reads, unless the replica has failed
  or is silent. A read stays open while its replica answers earlier ones.
- **Test:** `ClientLink.QueuedReadsAreNotSentAgain`.
- **Cost:** while the budget is empty, the first hedge for a frozen replica waits 500 ms instead of 20 ms.
