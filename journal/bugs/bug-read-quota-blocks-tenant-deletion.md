# A read quota blocked the deletion of its tenant

- **Found by:** a model that tested the clients.
- **Symptom:** `tenant delete` of an empty tenant with a read debt timed out after 60 s. Each attempt locked the tenant, which stalled the commits
  of one that was not empty for up to 3 s.
- **Cause:** The distributor checks emptiness with an ordinary range read, which the storage nodes admitted under the tenant's quota.
- **Fix:** That read is marked as internal. Storage nodes honor the mark only for a peer with node access.
- **Test:** `TenantDeletion.DoesNotWaitForTheReadQuota`.
- **Cost:** One optional field in a read. Storage nodes of 0.2.0 ignore it.
