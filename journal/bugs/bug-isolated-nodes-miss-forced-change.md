# Nodes that reach no informed peer miss a forced change and later revocations

- **Found by** models that fixed forced changes and revocations. Both cases are open, and a model argued below that no fix exists.
- **Symptom.** The old coordinators' majority is cut off together with the logs and the proxies of its generation. It still commits after
  `force-coordinators` (`isolated_majority_ignores_forced_change`), also for a credential that is revoked after `recover --without-logs`
  (`abandoned_generation_accepts_revoked_credential`). Both scripts are expected to fail.

## Why no fix exists

Let P be those nodes, and Q the others. Compare two runs, in which P receives no message from Q after time t.

1. Q crashes at t. P has a majority of the coordinators and a working generation, so it must keep committing: Q may be one stateless node.
2. Q is only cut off. The operator forces the coordinators onto Q, runs `recover`, and revokes a credential.

P has the same disks, clocks and messages in both runs, and so do its clients. It commits in the first, so it commits in the second. A revoked
client has no reason to tell P of its revocation.

| Attempt | Why it fails |
|---|---|
| A lease from the coordinators or the controller | P has their majority, and renews its own lease. |
| A lease from every node that `force-coordinators` might name | The crash of any one node would stop the cluster. |
| `force-coordinators` or `credential revoke` waits for P | Q cannot tell run 2 from the destruction of P, which is the case that the forced commands exist for. No revocation could succeed after a disaster. |
| Clients carry the newest epoch | That protects only a client that has reached Q. |

Only something outside the cluster can stop P, so the manual has the operator stop those nodes first.

## What a lease would still gain

If only the generation is cut off, and Q has the coordinators, a lease would stop it. [That lease was rejected](bug-revocation-misses-cut-off-generation.md),
because every loss of the coordinators' majority would stop all tenants. Such a generation's commits never reach the recovered cluster.
