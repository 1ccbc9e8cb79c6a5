# A transaction that overlapped no writer got `not_committed`

- **Cause.** A retry that only read, was cancelled or died kept its reservation at the sequencer, or its lock at a resolver. Both rejected a writer as a conflict.
- **Fix.** A first attempt whose reads are current is resent after the wait, so only the conflict check fails it. A holder of a read reservation that ends
  without a commit sends an empty one. A resolver's lock still delays by up to 250 ms.
- **Tests.** `UnusedReservation.*`.

**Open:** `conflict_reply_exceeds_limit` follows from this fix. The library resends the first attempt after 3 s, and its conflict arises only when the holder commits, at 4.3 s.
Ending the wait at 3 s would fail a transaction that overlaps no writer again, so the limit of 3 s and this fix exclude each other while a reservation can last longer. Nothing was changed.
