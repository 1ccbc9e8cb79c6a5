# A repeated restore aborted the one that was about to finish

- **Found by:** a model that tested the operator's tools (4 of 10 trials with 4,000 tenants; 1 of 10 with 0.4.0).
- **Symptom:** A restore was repeated while its first command was paused, and that command resumed. Both failed, and a third one began again with no rows.
- **Cause:** Both commands write to the same staging tenants. The first to finish removes their fingerprints, and then publishes them. The other one failed on a missing fingerprint, and its abort overtook the publication.
- **Fix:** A command that finds its staging tenants closed or gone aborts nothing.
- **Test:** `Restore.ACommandKeepsTheTenantsThatAnotherIsAboutToPublish`, which fails without it, and the script `repeated_restore_aborts_finished_one`.
- **Cost:** If a forced recovery has lost a fingerprint, the staged rows stay until their lease expires, up to 10 minutes.
