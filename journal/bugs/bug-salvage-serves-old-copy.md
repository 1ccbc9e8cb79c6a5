# Old copies answered reads before the salvage

- **Found by:** a model that tested the operator's tools.
- **Symptom:** After `recover`, an increment read 1 from an old copy, and overwrote the salvaged count 100 with 2.
- **Cause:** Only commits waited for the salvage. The client sent the refused commit again, with its old read version.
- **Fix:** Read versions, tenant lookups and tenant changes wait too. Commit proxies refuse a read version from before the salvage.
- **Test:** `ForcedRecovery.NothingReadsAnOldCopyBeforeTheSalvage`.
- **Cost:** Reads stop during a salvage, also on intact teams: up to 30 s while a storage node may be restarting. A distributor of 0.2.0 cannot
  salvage beside upgraded read version proxies, so a forced recovery during an upgrade may wait for the rest of the upgrade.
