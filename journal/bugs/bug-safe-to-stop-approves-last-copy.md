# `/safe-to-stop` approved the stop of a team's last copy

- **Found by:** a model that tested real processes.
- **Symptom:** During the maintenance of a zone, the two other members of its team died and were drained. The probe answered 200.
- **Cause:** During a maintenance the check counted each drained node as up, and ignored the teams.
- **Fix:** Only a node whose drain has finished may be down, and each team of the zone must have all its other copies, which also excludes damaged and suspect ones.
- **Test:** `AvailabilityZones.MaintenanceApprovesNoStopOfALastCopy`.
- **Cost:** None.
