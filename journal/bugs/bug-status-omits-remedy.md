# `status` did not name the remedy for lost coordinators

- **Found by:** models that tested the operator's procedures.
- **Symptom:** with one of two coordinators lost or moved, `status` never named `force-coordinators`.
- **Cause:** only a blocked recovery and restarted coordinators gave that advice. A running generation and a failed election did not.
- **Fix:** both now give it if no majority runs at its recorded addresses.
- **Test:** `StatusRemedy.LossOfOneOfTwoCoordinatorsNamesTheForcedChange` fails without the fix.
- **Cost:** none.

A blocked recovery also advised only for its first blocked log group, so it omitted `--without-logs` if a later group needed that. It now reports a group
without an intact log first. `RecoveryVersion.AdvisedCommandCoversAllBlockedGroups` fails without that change.
