# A tenant deletion applied after it had failed

**Found by** a model that tested tenants and credentials (the refusals), and a model that tested recorded histories (the timeout).

**Symptom.** A tenant was deleted after `tenant_not_empty`, after `permission_denied`, and over 5 s of versions after a timeout.

**Cause.** The client returned the error of a second transmission while the first could still apply, and a request had no expiry.

**Fix.** The client transmits again only after the first transmission is durably cancelled, and reports a denied cancellation as
`commit_outcome_denied`. The sequencer enforces an expiry on the delta. The emptiness check of many tenants outlasts any expiry,
so its results carry over to the next transmission while the tenants stay locked.

**Test.** `TenantChangeOnce.RefusedDeletion*`, `AbandonedDeletion*` and `DeletionFinishes*`, and `RevokedTenantChange.*`. Each
fails with a seeded bug of `tenant_changes.toml`.

**Cost.** After an expired deletion, an empty tenant refuses commits for about 2 s more. Deleting 100,000 tenants in one
transaction took 8.3 s on three nodes of a loaded machine. A 0.2.0 client sends no expiry and no cancellation, so it keeps the
bug.
