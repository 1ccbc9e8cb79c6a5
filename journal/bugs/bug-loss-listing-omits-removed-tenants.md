# A loss that removed every tenant listed none

- **Found by:** a model that tested the salvage, and did not write the code.
- **Symptom:** `recover --without-logs` printed `Affected tenants: 0`, and no tenant existed after `--accept-loss`.
- **Cause:** The listing had only the tenants that the salvage keeps.
- **Fix:** It adds the tenants that running nodes know from the lost metadata, and says that it may be incomplete.
- **Test:** `ForcedRecovery.LossListsTheTenantsThatItRemoves`.
- **Cost:** A recently deleted tenant may be listed.
