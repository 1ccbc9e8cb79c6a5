# A salvage above the frame limit caused endless recoveries

- **Found by:** a model that tested leads on storage.
- **Symptom:** With 80 teams and 220,000 tenants, each of 38 salvage attempts ended its generation.
- **Cause:** The `Salvage` delta announced all tenants to all teams in one version, which took 154 MB.
- **Fix:** Tenants are restored and removed beforehand, in deltas of at most 100,000 streamed ids. The salvage tells a team only of the
  differences from its own copy.
- **Test:** `SalvageTest.NoVersionAnnouncesAllTenantsToAllTeams`.
- **Cost:** One field in the delta.
- **Left open:** The differences are not split. By calculation, they exceed a frame if the accepted old copies together lack about 7 million tenants.
