# An export that lagged behind its tenant never ended

- **Found by:** `TenantCopy.AnExportOfManyStepsIsImportedDespiteErrorsOfTheStore`, after a change of message sizes had changed its random draws.
- **Symptom:** The export ran for 60 simulated seconds instead of 3.
- **Cause:** A step had a fixed budget of mutations. If the tenant committed more than that during one step, no later step had a page.
- **Fix:** The budget grows with the lag, up to eight times.
- **Test:** That test, unchanged.
- **Cost:** A step has up to 18 MiB. A tenant that commits over 16 MiB during each step still cannot be copied.
