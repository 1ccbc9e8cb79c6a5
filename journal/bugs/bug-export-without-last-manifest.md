# An export without its last manifest imported the previous version

- **Found by:** a model that tested the code.
- **Symptom:** `tenant import` and `backup verify` both succeeded. The verification also stopped at a damaged newest manifest, without naming other damage.
- **Cause:** Such a store equals that of an interrupted export.
- **Fix:** A complete export adds an empty object below `exports/`. `find_chain_end()` returns the newest readable manifest with the errors of the later ones, so the verification, the manager and a further export continue past them.
- **Test:** `BackupLoss.AnExportWithoutItsLastManifestIsNotReplacedByTheEarlierOne` and `TheBackupAndItsVerificationPassADamagedNewestManifest`.
- **Cost:** Exports of 0.4.0 have no such object, and a store that loses it together with the manifest still equals an earlier one.
