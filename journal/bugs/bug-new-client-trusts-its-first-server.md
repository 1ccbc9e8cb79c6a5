# A new client let its first server vouch for itself

- **Found by:** the model that fixed the distribution of revocations, from reading. The idle clients were found while testing this fix.
- **Symptom:** in the simulator, clients without a `.revoked` file asked a revoked server at one coordinator's address for their view.
  Idle clients learned of no later revocation.
- **Cause:** a client fetched the list only after its first view, from a connected node. Periodic fetches needed a connection to a read
  version proxy.
- **Fix:** clients and commands first fetch the lists of two coordinators, or of all after a failure, and then apply the union. A revoked
  server that lists the valid nodes thus makes the client refuse both sides. Periodic fetches also ask the source of the view.
- **Tests:** `OutdatedCredential.NewClientTakesNoViewFromARevokedServer`, `RevokedServerGainsNoTrustByListingTheOtherNodes` and
  `IdleClientsLearnOfARevocation` fail without the fix.
- **Cost:** one more TLS handshake for each new client or command. Silent coordinators delay its start by 1.5 s, and by 3 s if
  fewer than two answer.

## What remains

A client with outdated coordinators in its cluster file must accept a single answer. If only revoked servers answer, its inputs equal
those in a cluster that never revoked them, so no rule can refuse them. Two revoked servers in one cluster file can also be the two that it asks;
asking all would cost each client five handshakes. Lists are unsigned, since the authority's key is on no node, so a revoked server
at a coordinator's address can deny service to the clients that ask it.
