# A node that was slow for 1.5 s had to repeat the handshakes of all its clients

- **Found by:** the [fleet](../where-the-time-goes.md#third-run-commit-448877ee), after the loss of an availability zone. One storage node saw up to 1,671 abandoned handshakes a second from 1,984 clients.
  From 10 s after the cut, the three such machines that were examined had round trips of mostly 4 to 14 ms and under 150 retransmissions a second. So the processes were slow, not the links.
- **Cause:** A client closed a connection after 1.5 s of silence, and abandoned each new handshake after as long. That rule is meant for TCP's backoff on a failed link. At an overloaded node it replaced cheap reads by handshakes.
- **Fix:** If TCP is not retransmitting, a TLS client fails its calls as before, but keeps the connection or the handshake. New requests wait for the server's next frame, and fail as not sent. The limit is 4.5 s, or 30 s once the server has answered late.
  Nodes also limit the rate of `connection_refused`, which they logged for each attempt of a peer.
- **Rejected, by reading:** A longer silence timeout would delay the failover from a paused node. A backoff of at most 2 s would only halve the attempts. Slower accepts would also delay the connections of nodes.
- **Cost:** Behind a TCP proxy that acknowledges the bytes of a dead connection, a client needs 4.5 s instead of 1.5 s to replace it, and 30 s within a minute of a late answer.
- **Tests:** `StalledConnection.*`; five of them fail without the fix.

`benchmarks/overloaded_node.py` has 2,000 clients that offer 1,000 commits a second to one throttled storage node. These are single runs on four shared cores, at load averages of 90 to 163.

| CPU share, pause | Before | After |
|---|---|---|
| 15%, 3 s | 90% of the rate after 26 s | The full rate in the first 2 s (two runs) |
| 7%, 6 s | Under 90% for 50 s | The same, and 90% after 42 s in a second run (before the limit of 30 s) |
| 1.5%, none | No commit for 14 s, then at most 101 a second | 425 to 1,028 a second for 14 s, then none for 16 s |

## Open

A silence of over 4.5 s without an earlier late answer still costs one handshake for each client. Clients also abandon reads after 1.5 s, so a node whose queue stays longer serves reads that nobody awaits.
The fix has not run on the fleet.
