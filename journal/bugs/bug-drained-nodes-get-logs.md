# Drained nodes got the logs back

**Found by** a model that tested logs and recovery.

**Symptom.** After `drain` had exited 0 for three log machines, a 3 s pause of their replacements moved all logs back to them. The wipe then
lost the database.

**Cause.** A drain only lowered a node's rank, by less than a recent link fault did, and nothing recorded that it had finished. Likewise, a
distributor with an old view could add the node to a team at any later time; the command only polled three times.

**Fix.** The controller records the end of a drain in the register, and the command waits for that record. Placement skips such a retired
node, and the sequencer refuses a drained node as a new member. A blocked recovery writes waiting configuration changes, so that `--undo`
can end it, and `status` names that remedy.

**Tests.** `Drain.RetiredNodesGetNoLogAfterAPauseOfTheOthers`, `Drain.DelayedProposalAddsNoRetiredNodeToATeam`,
`Drain.UndoCompletesARecoveryThatLacksLogNodes` and `Drain.UndoIsDurableWhileNoLogAnswers`. The simulator checks every view for duties of
retired nodes.

**Cost.** A recovery waits, or needs an undo, where it used to take a drained node. The new command cannot finish under a controller of
0.2.0. The register has new fields in the same format version.
