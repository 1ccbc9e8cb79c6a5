# Size estimates kept the id of a deleted tenant

**Found by** a model that tested tenants and credentials.

**Symptom.** A client that only requested estimates got 0 bytes for a recreated tenant with 5 MB.

**Cause.** Storage nodes did not check the tenant of an estimate, so the client kept its cached id. `get_addresses_for_key`
answered from the same cache without any request.

**Fix.** A storage node refuses an estimate for a tenant that it does not know. The client then locates the shard again, and the
proxy decides whether the tenant exists. An address lookup always asks a proxy.

**Tests.** `RecreatedTenant.SizeEstimateFollowsTheName`, `RecreatedTenant.AddressLookupFollowsTheName`.

**Cost.** One request for each address lookup.
