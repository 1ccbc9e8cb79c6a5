# An isolated node asks for access to its data directory

## Problem

A node was down during a revocation, and restarted while the others were paused. The revoked administrator ran `force-coordinators` on it, and the whole
cluster stopped when the others returned. A revoked node credential could send that node the votes itself, or read its rows.
An earlier analysis called this unfixable, because the node's inputs equal those of a real disaster. That holds only for its network inputs.

## Options

| Option | Verdict |
|---|---|
| A recent signature of the authority | Every recovery would need the offline key. |
| Accept forced commands only from loopback | Every user of the machine has that, and a container's operator may not. |
| A secret in the data directory, sent in the request | It covers one message, and not the votes that the node then sends. |
| A file that suspends the check | A revoked caller who polls wins the race against the operator. |
| A file that names one credential | Chosen. The node deletes it and remembers the id for 10 minutes, so the command gets an acknowledgment and no snapshot holds a confirmation. |

The lease now covers the whole node (`RevocationLease`), and the transport asks it about each request.

- A view cannot be its only source: after a restart of nodes with different credentials, no election could begin. The exchange of lists with a majority of the coordinators, which already ran each second, renews it too.
- Only that exchange admits forced commands, and it counts from its start. A resumed node believes for a moment that its view is current.
- Connections from the time of the lease stay admitted. Otherwise the loss of the coordinators would stop a running generation after 10 s.

## A forced change needs its own exchange

An independent model stopped the cluster in 3 of 3 trials: it partitioned a coordinator, revoked an administrator, and used that credential on the node within the 10 s of the lease.
`credential revoke` could wait for the lease of every silent node, but that would only delay the reply, and leave the credential usable for as long. The handler of `force-coordinators` already ran an exchange
and ignored whether anyone answered. It now fails unless a majority did, or the credential is confirmed. An operator who acts within 10 s of the coordinators' loss thus needs the confirmation too.

## Cost and limits

Each node with TLS lists its data directory once a second. With different node credentials and no coordinator majority, a new connection between two nodes needs a confirmation.
Wiped nodes at a majority of the coordinators' addresses renew the lease with empty lists; `create` depends on that. A node accepts its own credential, because it is revoked with it.

`abandoned_generation_accepts_revoked_credential` remains. Its node has the only coordinator and the only log, and no informed process runs when it resumes,
so [nothing can fence it](bugs/bug-isolated-nodes-miss-forced-change.md), and incarnations do not change that.
`test_superseded_generation.py` checks the other half: one contact with the new incarnation ends that generation, also across a restart.

## Tests

`OutdatedCredential.Isolated*`, and `test_revocation_lease.py` on five real nodes with five credentials. The latter replaces the script `isolated_node_accepts_revoked_credential`.
