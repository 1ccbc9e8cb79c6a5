# A recreated tenant read as empty at a version at which its name had rows

**Found by** a model that tested the clients.

**Symptom.** Two reads through one handle after `set_read_version(V)` returned a row and then none. The tenant had been deleted
and created in between.

**Cause.** The client bound the name's current id, and storage nodes treat a tenant as empty before its creation.

**Fix.** The tenant lookup returns `min_read_version`: the name's last deletion, or else the start of the proxy's history of the
tenant map. A read at a lower set version fails with `transaction_too_old`.

**Tests.** `RecreatedTenant.ReadAtAVersionOfTheEarlierTenantFails`.

**Cost.** A new field in `FindTenantReply`, so the check needs a new client and a new proxy. A set version from before the proxy's
node loaded its metadata snapshot is refused too.
