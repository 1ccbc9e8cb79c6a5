# New clients cannot commit if the only commit proxy's machine drops new connections

- **Found by:** a model that tested real processes.
- **Cause:** Link checks use the open connections between nodes, which keep working. Clients report nothing to the controller.
- **Open; no fix was tried.** The controller could open a fresh connection to each proxy now and then. But a full accept queue in a connection storm would fail that probe too, and the recovery would send every client to
  another node for a new handshake. The probe would also miss a rule that concerns only the clients' addresses. There was no time to test either case.
- **Test:** `GrayFailureKnownIssue.CommitProxyThatDropsNewConnectionsStays`, an expected failure.
