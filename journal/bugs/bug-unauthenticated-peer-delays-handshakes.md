# A peer without a credential delayed or ended the handshakes of others

- **Found by:** the model that wrote the handshake queue named the first case; the model that fixed it found the others by reading.
- **Symptoms**, in the simulator: a client waited behind 300 handshakes with unknown tags from one host. Handshakes with many steps
  starved a new one. Silent sockets of one host closed the handshake of another.
- **Cause:** the order and the eviction depended only on what an unauthenticated peer controls: its tags, its steps and its number of sockets.
- **Fix:** tags under which no client has authenticated share the rounds of their host. Only four later steps of a handshake have
  priority. At the limit, the host with the most handshakes loses its oldest.
- **Tests:** `UnknownTagStorm.*`, `HandshakeStorm.HandshakesWithManyStepsDoNotStarveANewOne` and
  `ClientLimitsTest.SilentConnectionsOfOneHostDoNotEndTheHandshakeOfAnother` fail without the fix. Not reproduced on real processes.
- **Cost:** a node remembers the tags of up to 32,768 credentials.
- **Sequel:** `bug-many-hosts-delay-first-handshake.md`.
