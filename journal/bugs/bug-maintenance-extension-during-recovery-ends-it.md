# Extending a maintenance during a recovery ended it

**Found by** a model that tested moves and repair. A model that tested the operator's tools showed the same after a restart of all logs.

**Symptom.** The command said that the zone may be down for 900 s, and a spare replaced its storage node after 30 s.

**Cause.** The command added the duration to the controller's committed version, which is 0 during a recovery. The versions that a recovery
skips also counted as elapsed time, so a restart of all logs ended a maintenance.

**Fix.** The command sends the duration, and the controller computes the end once a generation runs. Each recovery moves the end by the
versions that it skips.

**Tests.** `ConfigurationChanges.MaintenanceIsExtendedDuringARecoveryAndOutlastsTheNext`.

**Cost.** The command fails if the recovery takes over 15 s more. The maintenance does not run out meanwhile.
