# Tables took the descriptors that a node reserves for other nodes

- **Found by:** a model that tested real processes (`tables_take_descriptors_of_nodes`).
- **Symptom:** with `ulimit -n 256`, 640 MB of rows and 120 clients, the cluster was still unavailable 40 s after one node's restart. The nodes closed each other's connections, and logged nothing.
- **Cause:** connections may use the lowest three quarters of the descriptors, and clients 5/8. Tables kept up to half from the same range, so the listener closed every connection before the clients had reached their limit.
- **Fix:** a table that stays open moves its descriptors into the eighth above that range. It keeps low ones only where the limit is so high that 32,768 clients and the nodes' eighth cannot need them.
  Commits now resume 0.3 to 0.4 s after the restart, also with a limit of 512, and with 220 clients for 160 slots.
- **Tests:** `DescriptorLimit.EngineOpensMoreTablesThanTheProcessHasDescriptors` found 24 free descriptors for connections instead of at least 51, with either engine.
  No test or run had a limit above 52,428, from which tables also use low descriptors.
- **Cost:** up to that limit, a quarter as many tables stay open; the others are read on a thread. 4,096 open tables need a limit of about 55,000; the packaged one is 524,288.
  Once connections and tables have their whole shares, an eighth remains for other files instead of a quarter.
