# A peer with many addresses delayed the first handshake of a credential

- **Found by:** the model that fixed `bug-unauthenticated-peer-delays-handshakes.md`, from reading.
- **Symptom:** in the simulator, a new credential waited behind the handshakes of 300 hosts without a credential of the cluster.
- **Cause:** a server could not tell an unused credential's tag from an invented one, and each host had a step in each round.
- **Fix:** a ClientHello also carries an HMAC of its tag under the fingerprint of the authority's certificate, which every credential file has and no
  handshake reveals. Peers with neither that proof nor a known tag have their own queue, which gets every second step.
- **Test:** `HandshakeStorm.ManyHostsWithoutACredentialDoNotDelayAFirstHandshake` fails without the proof. Not reproduced on real processes.
- **Cost:** one HMAC for each trusted authority and connection, on the event loop, and 48 bytes in the ClientHello.
- **Remaining:** clients of 0.2.0 send no proof. Whoever has the authority's certificate can compute one. A flood of silent sockets can still reach the
  limit of unfinished handshakes.
