# A revoked server locked valid credentials out

- **Found by:** a model that fixed revocations named the lead; the model that fixed this reproduced it on real processes.
- **Symptoms:** a server with a revoked credential had an address of a stale cluster file, and listed a valid administrator. One new node
  passed that id to the whole cluster, permanently. When the server listed the nodes' credential, three of five new clients refused every node.
- **Cause:** processes took the union of all lists, whoever had sent them. A starting node also asked for the election before it had any list.
- **Fix:** `RevocationTally` keeps each list with its source's credential, and discards it when that credential is revoked. If sources revoke each
  other, all stay refused until a majority of the coordinators, or an undisputed source, decides. A node enforces a list at once, but stores it and
  passes it on only after a majority has answered, or if the source has the node's own credential. No node pushes ids; it asks its peer to fetch them.
- **Rejected:** signatures of administrators. Revocations of 0.2.0 have none, and a revoked administrator could still sign.
- **Tests:** `ForgedRevocation.*` and `RevocationTallyTest.*`. Both symptoms are gone on real processes.
- **Cost:** a client fetches two further lists after each revocation, on open connections. Without a majority of the coordinators, a revocation
  travels only one hop between nodes with distinct credentials. A node's first election request follows its first exchange, by at most 1 s.
- **Remaining:** revoked servers at a majority of the addresses win a dispute. A process that reaches no holder of a server's revocation trusts that
  server, including the ids in its views (`bug-isolated-node-serves-revoked-credential.md`).
