# `credential revoke` considered one of a credential's two ids

**Found by** a model that retested the fixes up to 7c3cee3, and did not write the code.

A credential of another authority has two ids: a hash of its issuer and serial number, and the serial id that 0.2.0 uses.
Revoking either refuses it.

| Symptom | Cause | Fix |
|---|---|---|
| Revoking the serial id of the nodes' credential succeeded, and stopped the cluster permanently | Nodes reported only the hash | They report the serial id in the field that 0.2.0 reads, and the hash in a new field. The command checks both. |
| During an upgrade, a revoked credential still committed | The command sent the hash, which nodes of 0.2.0 do not compare | While a node's report lacks the hash, the command accepts only files whose two ids are equal |

Sending both ids would have permanently revoked other issuers' certificates with the same serial number.

**Tests.** `test_revocation_spares_both_ids_of_an_external_node_credential` shows the first symptom. `RevocationBesideOlderNode.*` checks
the refusal against reports as 0.2.0 sends them; no test runs that release.

**Cost.** One more field in each node report. During an upgrade, serial numbers and other authorities' files need the command of 0.2.0.
An id needs `--ignore-silent-nodes` while a silent node's credential is unknown.
