# Connections stay in TCP's backoff after a partition

- **Found by:** the fleet run, where commits stopped for 7.1 s after a zone's return, and a model that explained it (`dead_connections_outlive_partition`).
- **Cause:** A link check cancels its ping after 0.1 to 0.4 s. The channel then counted as idle, which reset its count of silent checks, so it never closed. Every later request waited
  for TCP's next retransmission. One-way messages and stream credits were never monitored. The simulator delivered held-back bytes as soon as a fault ended.
- **Fix:** Every frame that a `ClientChannel` sends must be followed by some frame from the peer, or the channel closes after `silence_timeout`. `TCP_USER_TIMEOUT` of 5 s covers
  the other direction. That closes connections without telling the peer, so a link check repeats a ping that meets a reset. 70% of the seeds model the backoff and the timeout.
- **Cost:** A connection with only one-way messages carries a ping about every 0.6 s, and closes if its peer pauses for 1.5 s. A client that reads nothing from a full socket for 5 s is disconnected.
- **Test:** `HealedPartition.*`.
