# A series of provoked conflicts was delayed by its own reservations

- **Found by:** a model that ran `discarded_read_adds_no_conflict`, which sometimes ended with `transaction_too_old`.
- **Symptom:** each of 60 new transactions reads a key, awaits another write of it, and conflicts. From the 15th on, each took seconds.
- **Cause:** each inherited the conflict count of its predecessor, as a retry without `on_error` does. Its reservation held the awaited write until it expired, and the next one was twice as long, up to 5 s.
  One of 5 s outlasts the read version.
- **Fix:** an attempt with an inherited count of five or more that takes over 1.5 times its predecessor plus 25 ms passes on no count, and releases the reservation of its conflict.
- **Test:** `Starvation.NewTransactionsThatAwaitAWriteOfTheirReadAreNotDelayedForLong`: 100 such transactions take under 5 s, simulated.
- **Cost:** a real retry without `on_error` that conflicts after such a growth needs five more conflicts for its next reservation.
