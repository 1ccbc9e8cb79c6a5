# A tenant creation or a quota change applied twice

**Found by** a model that tested recorded histories.

**Symptom.** After a lost reply, one `create_tenant` brought back a tenant that an operator had since deleted, and one `tenant
quota` overwrote a later quota.

**Cause.** The only guard against a duplicate was a precondition, which the client renewed when the duplicate failed it.

**Fix.** Each transmission has an id, which its delta records in the metadata. After a lost reply the client cancels that id or
learns that it applied. A recorded cancellation was preferred to waiting for the expiry, as commits do, because it takes one delta
instead of up to 5 s.

**Test.** `TenantChangeOnce.*WithALostReply*`, which fail with the seeded bug `tenant_change_resent_without_lookup`. So do 8 of 8
seeds with the script `lost_tenant_reply`.

**Cost.** New fields in deltas, snapshots and requests, and one new message; the format versions stay. A snapshot grows by up to
220 KB for 10,000 outcomes. A 0.2.0 node records no outcomes, so a lost reply can give `commit_unknown_result_fatal` until all
nodes are upgraded: 3 of 1,482 commands did before and during a rolling upgrade by `SIGKILL`, and 0 of 1,440 in a second round of
kills.
