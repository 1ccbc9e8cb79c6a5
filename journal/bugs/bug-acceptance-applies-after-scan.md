# A deferred acceptance takes effect when the scan ends without space

- **Found by** a model that retested the [check for conversion space](bug-damaged-seed-without-space.md), in 2 of 2 runs. Before that change, the acceptance took effect at once.
- **Symptom.** The logs are lost, and the only copy is damaged and on a disk without space for a second copy. During its scan, `recover --accept-loss` exits 1 and advises repeating the command.
  When the scan ends, the salvage commits without another command and removes all tenants. The advice to free space is never printed.
- **Cause** (from reading the code). The loss has the same id whether the copy is unscanned or lacks space, and the pending salvage retains the accepted id.
- **Fix.** A [plan](../recovery-plan.md) is collecting during the scan, so nothing can accept it, and a loss id covers the pending scans.
- **Test.** `DamagedSeed.NoAcceptancePrecedesAScanThatEndsWithoutSpace`.
