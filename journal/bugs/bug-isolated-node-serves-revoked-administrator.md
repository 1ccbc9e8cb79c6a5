# An isolated node sent rows to a revoked administrator

- **Found by:** a model that tested the code; another read the further cases.
- **Symptom:** 20 s after its isolation a node served `backup.copy_tenant`, without an audit event. It also served `describe_load` and `list_shards`, and the open connections of revoked nodes.
- **Cause:** The lease listed the services that it guarded, and compared a node's connection by the time of its admission.
- **Fix:** The lease lists the eight messages that it does not guard, and applies to open connections. Every node counts the progress of its metadata as contact, so a generation without a controller keeps running.
  The copy service accepts only nodes. A refused one-way message closes its connection, because its sender relies on the order.
- **Tests:** `MessageGuard.*`, `Scope.AdministratorCopiesATenantOnlyThroughTheDistributor`.
- **Cost:** None in a healthy cluster.
- **Limit:** A revoked node that is cut off together with another can act as its controller or its log, and so renew its lease. That node cannot tell this from a cluster that has lost its coordinators.
