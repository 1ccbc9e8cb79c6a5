# A forced recovery ignored a newer log whose disk stalled

- **Found by** a model that tested leads on logs and disks.
- **Symptom.** One log was lost, one old and one current. The disk of the current one stalled for 3 s during `recover --accept-data-loss`,
  and its commits were gone.
- **Cause.** The controller discarded the fence reply of a log with a hung disk, so that it would not become a source of the tail.
- **Fix.** Every reply counts for the recovery version. A hung disk only makes its log the last choice for the tail.
- **Test.** `RestartedLogs.ForcedRecoveryKeepsTheVersionsOfAStalledLog`.
- **Cost.** If only that log has the tail, the recovery waits for its disk. To go on without it, stop its node and repeat the command.
