# A resent undrain or configure undid a later change

**Found by** models that tested recorded histories and leads on the operator's tools.

**Symptom.** `drain --undo` or `configure` applied, and its reply was lost. After a later command had succeeded, the first one applied
again.

**Cause.** The controller refused the resent request with `not_committed`, which the command took for proof that it had never applied. A
request that had timed out also stayed in the controller's queue, and applied whenever the recovery ended.

**Fix.** A request has an id and an expiry, and the register records the outcome for each configuration version. The command starts again
only on that record. A request leaves the queue when its call ends.

**Tests.** `ConfigurationChanges.ResentRequestSucceedsAndUndoesNoLaterOne`, `ConfigurationChanges.ExpiredRequestDoesNotApply` and
`ConfigurationChanges.RequestThatFailedInARecoveryDoesNotApplyAfterIt`.

**Cost.** One more request for each command. After 64 later changes, or a conflict under a controller of 0.2.0, the command fails with
`commit_unknown_result`. The commands of 0.2.0 send no id, and keep the bug.
