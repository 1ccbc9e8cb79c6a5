# The locality API omitted the boundaries between shards of one team

**Found by** a model that tested the clients.

**Symptom.** `get_boundary_keys` returned one key for a tenant with about ten shards.

**Cause.** The boundaries came from the location cache, in which adjacent shards of one team are joined.

**Fix.** The client asks a proxy for all boundaries, and bypasses its cache.

**Tests.** `ShardBoundaries.IncludeThoseBetweenShardsOfOneTeam`.

**Cost.** A new field in `LocateRequest`. A proxy of 0.2.0 still joins shards.
