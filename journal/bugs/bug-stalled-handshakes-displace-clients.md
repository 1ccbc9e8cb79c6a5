# Peers that stalled after a ClientHello displaced real handshakes

- **Found by:** a model that read the code.
- **Symptom:** With one stalled handshake from each of many hosts, a host with several real ones lost them.
- **Cause:** After the silent sockets, the limit evicted from the host with the most handshakes.
- **Fix:** Old handshakes with neither a known tag nor an authority proof are evicted before that.
- **Tests:** `ClientLimitsTest.HostsThatStallAfterAClientHelloYieldToTheHandshakesOfOne`.
- **Cost:** One more set of connection ids at the limit.
