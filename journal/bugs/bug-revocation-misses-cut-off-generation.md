# A generation without a controller committed for a revoked credential

- **Found by:** a model that fixed revocations named the lead; the model that fixed this reproduced it on real processes.
- **Symptom:** a firewall separated the controller and the coordinator from the other nodes. `credential revoke` printed `Revoked`, and 14 s later
  the credential committed.
- **Cause:** the command succeeded with the write of the register. The controller defers revocations during a recovery, but had not yet detected the partition.
- **Fix:** the command waits until the nodes of the sequencer and the commit proxies report a view with the revocation. A later generation qualifies,
  because its recovery has fenced the earlier one. After 15 s the command fails, and names the node and the remedy.
- **Rejected:** a lease from the controller for the proxies. Every loss of the coordinators' majority would then stop all tenants, although no revocation
  can be made in that state.
- **Test:** `test_revocation_fails_until_the_generation_has_it` fails without the fix.
- **Cost:** the command takes one heartbeat longer. The command of 0.2.0 does not wait.
- **Remaining:** `recover --without-logs` cannot fence the generation that it abandons, which misses later revocations
  (`abandoned_generation_accepts_revoked_credential`). Its inputs are those of a generation whose coordinators are down, so only the rejected lease would stop it.
