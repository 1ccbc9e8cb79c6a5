# A minority's unpublished generation replaced the published ones

**Found by** a model that retested the recovery fixes, and did not write the code. No release has the bug.

**Symptom.** A partition left a new generation on two of five coordinators. The majority published two others, committed, and crashed. One of its
coordinators returned on an old disk, and the cluster continued from the minority's generation, without the acknowledged commits.

**Cause.** A regression of the [fix for abandoned histories](bug-late-node-after-restore.md). An unpublished generation forks from the published ones.
`merge_replies` took the value of any caught-up coordinator for current, and omitted the newer values of restarted ones. The controller then removed
the nodes whose generation would have stopped the recovery.

**Fix.** A forked value is omitted or discarded only if the caught-up coordinators are a majority of each of their voter sets. An adoption never discards
a value after the process could have voted. The controller refuses a node only for a fork from a generation that is known to be published.

**Tests.** `UnpublishedValue.*` and `SingleHistory.ForkFromAnUnpublishedGenerationStopsTheRecovery`.

**Cost.** If a new controller finds an unpublished generation in the register, a node of an abandoned history blocks the recovery until it is stopped.
