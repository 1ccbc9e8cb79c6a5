# Concurrent maintenance commands all succeeded

**Found by** a model that tested moves and repair.

**Symptom.** Of five simultaneous commands for different zones, three to five said that their zone may be down.

**Cause.** Only the command checked the preconditions, and its retry after a concurrent change did not repeat the check.

**Fix.** The controller checks them in the step that writes the change, and records a refusal like a change.

**Tests.** `ConfigurationChanges.OneOfConcurrentMaintenancesIsGranted` and
`ConfigurationChanges.RefusedMaintenanceStaysRefusedAfterTheRepair`.

**Cost.** A request waits up to 1 s for the coordinators to report the previous write.
