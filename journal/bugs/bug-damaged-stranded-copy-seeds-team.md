# A damaged stranded copy seeded a team

- **Found by:** a model that retested the [verification of former copies](bug-damaged-former-copy-seeds-team.md).
- **Symptom:** One of three equally new copies has a damaged table when the logs are lost. The salvage chose it, and its team acknowledged about 90 commits until the teammates' checkpoints exposed the damage. The next `recover` dropped those commits.
- **Cause:** The conversion of a stranded copy read only its private keys.
- **Fix:** Every conversion verifies its source first. After a failure the team stays suspended, and surveys find [only the readable ranges](bug-sole-damaged-seed-is-unusable.md), so the next `recover` chooses an intact copy. The node retries meanwhile, as it does for any damaged copy.
- **Test:** `DamagedStrandedSeed.NeverOpensAndOffersOnlyItsReadableRanges` fails without the fix. `DamagedStrandedSeed.SeedsItsTeamAfterATransientReadError` covers the retry.
- **Cost:** A seeded team is unavailable while the node reads the whole copy. A damaged last copy serves its readable rows only after the loss of the others is accepted.
- **Limits:** `recover` exits before the verification ends. A damaged seed needs a second `recover`, which reports the intact copy as of unknown age. A restarted node offers its damaged copy again until the verification has failed again.
