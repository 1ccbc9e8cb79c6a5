# A copy of an abandoned history restored deleted tenants

- **Found by:** a model that read the salvage. A unit test confirmed it.
- **Symptom:** A tenant that was deleted after a restore returned once a copy from before the restore was accepted.
- **Cause:** The salvage took every tenant that the metadata lacked for one that the abandoned history had created.
- **Fix:** Tenant numbers increase. The salvage restores no tenant up to the highest number that both histories are known to have used.
  The metadata records its last tenant number before each fork, because that tenant may have been deleted too. A number also shows the timeline of its
  creation, so a tenant from before the fork counts as shared even if the abandoned history has deleted it.
- **Tests:** `SalvageTest.AbandonedCopy*RestoresNoDeletedTenant` and `SalvageTest.NewestSharedTenantStaysDeletedAfterALaterCreation`.
- **Cost:** A field of the metadata snapshot, with one number for each fork.
- **Limit:** If a node of 0.2.0 wrote the snapshot after the fork, the last number before the fork is unknown. If the abandoned history has had a lossy recovery of its own,
  the fork is. A deleted tenant that is newer than all surviving shared ones may then look like one that the abandoned history created. The salvage keeps it, and the listing
  says beforehand that it adds this tenant, which may have been deleted. `KnownIssueOfSalvage.*` shows it.
