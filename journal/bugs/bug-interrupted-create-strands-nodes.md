# A crash during `create` binds nodes to an instance that never existed

- **Found by:** a model that tested the core.
- **Symptom:** After a kill of the coordinators and a second `create`, the other nodes exited with `wrong_cluster` until they were
  wiped.
- **Cause:** A coordinator published its membership before the value was synced, and nodes stored its instance id for good.
- **Fix:** It publishes its own membership only once a value is durable.
- **Test:** `RegisterCreation.NoNodeJoinsAnInstanceThatAPowerLossUndoes` fails without it. The script passes.
- **Cost:** One sync before the first election.
