# Transactions that kept conflicting starved a writer

- **Found by:** a model that tested the read reservations (`failing_readers_starve_writer`). A regression of 301125e.
- **Symptom:** two retry loops read a fixed key and a counter whose key changed with each attempt. The only writer of the fixed key, with
  attempts of 0.5 s, timed out after 40 s. A second run took 25 s.
- **Cause:** requests ranked by their total conflict count. No reservation could protect the readers, and their counts grew faster than that
  of the writer, whose replies were held. Such a count also let a transaction end any other's reservation by writing its keys.
- **Fix:** once a reservation is used or expires, the sequencer restarts its holder's count for both purposes (`FormerHolders`).
- **Tests:** both `FailingReaderStarvation` tests, `ReadReservationsTest.FailedHolderDoesNotOvertakeAnOlderRequest` and
  `ExpiredHolderRegainsPriorityWithEachConflict` failed before the fix. On real processes the slowest update took 3.7 s and six attempts.
- **Cost:** up to 2,048 entries for each tenant that has reservations. A holder whose reserved attempt fails waits behind the older requests.
- **Remaining:** the writer still needs a reservation of its own. With these two readers, the tester measured at most 1.0 s on 0.2.0.
