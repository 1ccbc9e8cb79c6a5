# A repeated restore applied additions twice

- **Found by:** a model that tested the code.
- **Symptom:** After a restore of disk snapshots of different instants, a repeated restore added its amounts again.
- **Cause:** The markers were older than the rows of another team.
- **Fix:** That of [the omitted rows](bug-repeated-restore-omits-lost-rows.md).
- **Tests:** `RestoreLeases.NoProgressCarriesOverIntoAnotherIncarnation`.
- **Cost:** The same.
