# Revocations reached only nodes that had a view of a current register

**Found by** models that tested leads on the operator's tools and on the clients.

**Symptoms.**

- In an outage, a revoked administrator ran `force-coordinators` through a new node.
- After coordinators returned on old disks, a revoked credential committed, although the storage nodes had stored its revocation.
- After 10,000 revocations, no further one was possible.
- A client committed to a server with a revoked node credential.

**Cause.** The register was the only source of the list, and the controller's view its only route.

**Fix.** `RevocationList` exchanges lists with the coordinators and one other peer every second, before the node opens the services that
execute commands, and before a forced change of the coordinators. The register keeps only the newest 20,000 ids. Clients fetch the list, and
they and `credential revoke` record it beside the cluster file.

**Tests.** `RevocationExchange.*` and `RevokedConnection.NewClientRefusesAServerThatAnotherProcessHasRecorded`.

**Cost.** With TLS only: one small request a second from each node to each coordinator and one peer, one every 10 s from each client, and up
to 1 s at a node's start if a coordinator is silent. Tenants can read the revoked ids. No stored format changes.

**Remaining.** A process that reaches no holder of a revocation cannot know of it.
