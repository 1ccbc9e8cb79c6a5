# One tenant's writes made a log pause all tenants

**Found by** the model that wrote the quotas, in a benchmark. Another model reproduced it on small log disks.

**Symptom.** With 400 MiB log disks and 2.5 MB/s of overwrites, all growth stopped for over 5 s every 46 s. In the simulator, a neighbor's small commit took 6.5 s.

**Cause.** Storage persisted only every 15 to 30 s, whatever space the logs had. A log that was short of space then paused every commit that could grow the database, however small.

**Fix.** A log that nears a shortage asks storage to persist early. During a pause, each proxy still admits a budget that follows the log's free space, and a sixteenth of it for one tenant.

**Tests.** `LogSpace.StoragePersistsBeforeALogMustPauseGrowth`, `LogSpace.LightTenantCommitsWhileAHeavyOneWaitsForTrimming`.

**Cost.** One new message, and an engine batch every 4 s near a shortage.
A pause of 15 s can use 3% of the log's free space. Sixteen heavy tenants with small commits can use up the budget.
