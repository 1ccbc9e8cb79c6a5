# Creations of unrelated tenants starved a transaction that read the tenant map

**Found by** a model that tested the clients.

**Symptom.** A tenant was created every 0.1 s. A transaction that read the map entry of another tenant, worked for 0.3 s and wrote a
key did not commit in 104 attempts and 45 s.

**Cause.** The commit carried only the version of its reads of the map, so the commit proxy refused it after any creation or deletion.
That refusal precedes the sequencer, so the transaction never got a read reservation.

**Fix.** The commit also carries the ranges of names that it has read, and the proxy compares only those with the map's undo log.
A tenant's credential may not send them, because a conflict would reveal other tenants' names.

**Test.** `TenantMap.CommitOfKeysConflictsOnlyWithTheNamesThatItHasRead`. `TenantMap.CommitThatHasReadVeryManyNamesStillConflicts` and
`Scope.TenantCredentialCannotConflictWithTenantNames` cover the limits of the new field.

**Cost.** Field 13 of `CommitRequest`, of at most 100 kB, and a binary search at the proxy for each change after the read version.
A proxy that ignores the field conflicts with every name, as before.

**Still open.** Constant changes of names that the transaction does read, such as creations during a listing of the whole map, starve
it (`TenantMapKnownIssue.CreationsStarveAWriterThatReadsTheirNames`). Those conflicts are real, so a fix must delay the tenant changes:
the distributor would need reservations of names, like the sequencer's of keys. That was not attempted: it needs a new request, and a fault in it
would delay every tenant's creation, whereas the bug affects only an administrator's transaction. A reservation of the writer's whole tenant
would not help, because tenant changes write none of its keys. A snapshot read avoids it.
