# A client takes a change of the coordinators for another history

- **Found by:** seed 620004345 at d7510fec.
- **Symptom:** After `force-coordinators` and `recover`, a client that had lost no commit got the permanent error `history_diverged`.
- **Cause:** The client received a view with four coordinators. The controller added a fifth before the client had asked the addresses of its cluster file.
  These answered for a set other than the view's, which the client took for a second history.
- **Fix:** The client still refuses such a view, but with the retryable `unavailable`, unless a majority of the view's own coordinators confirm their set. A restored history that serves has that majority.
- **Test:** `OutdatedClientView.ChangeOfItsCoordinatorsIsNoOtherHistory` checks the classification. The whole race needs the view of the controller at the end of an outage, and has no scripted test;
  the seed follows the same trace with the fix, and passes.
