# An outdated loss id made all clients fail, although nothing was lost

- **Found by:** a model that read the command. A process test confirmed it.
- **Symptom:** Current logs returned after a listing, and the operator still passed its id. The recovery lost nothing, but running clients got `history_diverged`.
- **Cause:** Any recorded id counts as an accepted loss. The command dropped unlisted ids only while the cluster served and the distributor knew the losses.
- **Fix:** It records only ids that the forecast or the salvage lists at that moment. If the salvage lists a passed id only afterwards, the command records it with a second request.
- **Tests:** `test_outdated_loss_id_does_not_fail_running_clients`. `test_loss_id_stays_valid_after_a_restart_of_the_distributor` covers the second request.
- **Cost:** A second recovery if the distributor has changed since the listing.
