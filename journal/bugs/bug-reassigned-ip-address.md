# A reassigned IP address kept a node out of the cluster

- **Found by:** a model that tested the core.
- **Symptom:** Two of three machines rebooted, and one received the other's former IP address. Nothing committed for the 60 s observed (5 of 7), and a node exited with a false `duplicate_node`.
- **Cause:** While a name did not resolve, its cached address led to the other node. That connection stayed open, so the name was never looked up again.
- **Fix:** A server's `hello` has a hash of its public address. If that differs from the requested one, the channel repeats the lookup, and closes once the answer omits its IP address.
  Refusing such a server at once would break aliases and proxies. A node does not exit for a process with another id and another public address.
- **Tests:** `StaleAddressTest.ChannelLeaves*` and `DuplicateNode.NodeWhoseFormerIpAddress*` each fail without their half of the fix.
- **Cost:** 8 bytes in each `hello`, and one field in `IdentifyReply`. A connection to an alias, or by host name to a node of 0.2.0, causes one lookup each second.
