# `create` succeeded with a revoked coordinator

- **Found by:** a model that tested an earlier fix.
- **Symptom:** The first view revoked that node, and no output named a credential. `restore` likewise disconnected nodes that were no coordinators.
- **Cause:** `create` called only the first coordinator, and `restore` checked only the coordinators.
- **Fix:** `create` first connects to every coordinator, and `restore` checks every running node.
- **Tests:** `test_create_refuses_a_revoked_coordinator`.
- **Cost:** One request to each coordinator, if any id is revoked.
