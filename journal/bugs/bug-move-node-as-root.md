# After `sudo cirruskv move-node`, the node could not start

- **Found by:** a model that tested the operator's tools.
- **Symptom:** `cannot open identity.copy: Permission denied`.
- **Cause:** the replaced identity files belonged to root.
- **Fix:** as root, the command takes the user and group of the node's files before it writes.
- **Test:** `test_move_by_root_keeps_the_owner` fails on 0.2.0. The script passes.
- **Cost:** none.
