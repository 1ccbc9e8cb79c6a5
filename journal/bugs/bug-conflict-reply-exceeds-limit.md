# `not_committed` arrived after up to 5 s instead of 3 s

- **Found by:** a model that tested the promises (`conflict_reply_exceeds_limit`).
- **Symptom:** a first attempt met another transaction's reservation, and got `not_committed` after 4.3 s.
- **Cause:** the 3 s limited one transmission. The library [resends](bug-unused-reservation-causes-conflict.md) a first attempt whose reads are current, and that waited again.
- **Fix:** the commit proxy holds a resent commit with reads only until its read version is 3 s old, and then answers `not_committed`. No message changes.
- **Test:** `UnusedReservation.AWriterWaitsThreeSecondsInAllItsTransmissions`. The script gets its reply after 3.0 s.
- **Cost:** a first attempt can get `not_committed` without a conflicting write, if a reservation outlasts those 3 s and its holder then commits nothing. That takes a holder that is dead or idle,
  and whose last attempt took over 1.5 s or was about its 14th. The proxy checks the limit at its next message from the sequencer, which in an idle cluster can take 200 ms for each proxy.
