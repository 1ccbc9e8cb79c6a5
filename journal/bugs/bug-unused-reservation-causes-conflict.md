# A transaction that overlapped no writer got `not_committed`

- **Cause.** A retry that only read, was cancelled or died kept its reservation at the sequencer, or its lock at a resolver. Both rejected a writer as a conflict.
- **Fix.** A first attempt whose reads are current is resent after the wait, so only the conflict check fails it. A holder of a read reservation that ends
  without a commit sends an empty one. A resolver's lock still delays by up to 250 ms.
- **Tests.** `UnusedReservation.*`.

The [limit of 3 s](bug-conflict-reply-exceeds-limit.md) on a conflict's reply ends the wait for a longer reservation.
