# Silent sockets of many hosts ended real handshakes

- **Symptom:** At the limit of unfinished handshakes, the host with the most lost its oldest. Against one silent socket from each of many hosts, a host with two real handshakes always lost.
- **Fix:** Sockets without a ClientHello are closed first, by the same rank of hosts. A socket counts as silent once a quarter of the limit has been accepted after it.
- **Rejected, by reading:** No grace period, because every socket is silent when it is accepted. A timeout, because a fast enough flood replaces all sockets within it.
- **Test:** `ClientLimitsTest.SilentConnectionsOfManyHostsYieldToTheHandshakesOfOne`.
- **Remaining:** Peers that send a ClientHello and then stall are still ranked by host.
