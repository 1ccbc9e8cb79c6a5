# Clients return to the view of a minority

- **Found by:** a model that tested availability zones (`partition_delays_clients`). The cluster recovered in 1.1 s, and some clients committed only after 2.5 to 4.3 s.
- **Cause:** A check adopted any differing view, for the sake of unannounced restores, and the minority confirms its old view for about a second.
- **Fix:** A view with a lower id and other content confirms nothing, so the check goes on to the next node. It is adopted only after a whole check has failed.
- **Cost:** After an unannounced restore, a running client needs two checks.
- **Test:** `HealedPartition.NoClientReturnsToTheViewOfTheMinority`.
