# A hot key starved a tenant change that read it

**Found by** a model that retested the client fixes. No release had the bug, since 0.2.0 did not check such reads.

**Symptom.** While eight processes incremented a key, a transaction that read it and deleted a tenant timed out after 45 s and
over 70 attempts.

**Cause.** The sequencer never enrolled the conflict of a tenant change at a resolver, so its retry got no reservation.

**Fix.** From its third conflict, a tenant change reserves its reads with the highest priority. Its own conflict count was not
used, because one attempt of a deletion lasts as long as many ordinary ones. Concurrent changes share the reservation: the
distributor proposes one delta at a time, so a change that waited for another's reservation would block its holder.

**Test.** `TenantMap.HotKeyDoesNotStarveDeletionsThatReadIt`, which fails with the seeded bug `tenant_change_gets_no_reservation`.
On real processes, each of 10 deletions took 4 attempts.

**Cost.** One new field; the format versions stay. Each such conflict aborts the read-modify-writes of those keys for up to 250 ms.
Other deltas wait while the change waits for its reservation, for at most 3 s at each resolver. Constant blind writes can still
starve a tenant change, as they can any transaction.

That shared reservation starved other writers, and [read reservations](bug-hot-keys-starve-transactions.md) have replaced it.
