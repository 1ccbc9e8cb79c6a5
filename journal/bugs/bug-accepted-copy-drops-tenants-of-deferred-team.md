# Accepting one team's abandoned copy dropped tenants of another team's copy

- **Found by:** a model that read the salvage. A unit test confirmed it.
- **Symptom:** An abandoned history had created two tenants, on two teams. After the acceptance of the copy with the later tenant, the acceptance of the other copy did not restore the earlier one.
- **Cause:** A missing tenant counts as deleted if the metadata has had a higher number of the same history, and the first salvage had added one.
- **Fix:** A salvage that adds such a tenant also adds the earlier ones whose ranges are deferred or have no copy. Their rows stay unavailable with their team.
- **Test:** `SalvageTest.AcceptingOneAbandonedCopyKeepsTheTenantsOfADeferredTeam`.
- **Cost:** If the deferred team then resumes from a current copy, those tenants remain, empty.
