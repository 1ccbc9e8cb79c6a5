# An expired deletion kept its tenant locked during other deletions

**Found by** a model that retested the client fixes. No release had the bug.

**Symptom.** The deletion of an empty tenant expired while the storage nodes were paused. Another tenant was then created and
deleted once a second, and a write to the first timed out after 40 s.

**Cause.** A tenant that was found empty stays locked for 2 s, so that a retransmission need not check it again. All tenants had
one deadline, and every deletion advanced it.

**Fix.** Each tenant has its own deadline, 2 s after the end of the last request to delete it. The deadline is suspended while
such a request is queued, since two slow deletions could otherwise make each other repeat their checks.

**Test.** `TenantChangeOnce.ExpiredDeletionUnlocksItsTenantDuringOtherDeletions`, which fails without the fix.
`QueuedRetransmissionKeepsItsTenantsLocked` fails with the seeded bug `queued_deletion_loses_its_locks`.

**Cost.** 8 bytes in the distributor for each tenant that is being deleted.
