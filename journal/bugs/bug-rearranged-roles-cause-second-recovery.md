# A node's return caused a second recovery

- **Found by:** the seeds 1235455869 and 1235458263 of 0.4.0, which a model ran.
- **Symptom:** Three seconds after a recovery, another one followed for "less busy nodes", although no node was busy.
- **Cause:** The placement is greedy, and its ties depend on where the proxies run. After the recovery it found an arrangement of the same nodes that cost 125 instead of 129,
  which justified a move. That move then used the returned node.
- **Fix:** An idle cluster moves roles only if the cheaper arrangement uses a node that was new, unfit or avoided when the generation began.
- **Test:** `PlacementTest.RearrangementOfTheSameNodesCausesNoRecovery`.
- **Cost:** Such an arrangement waits for the next recovery, or until a shared node is busy.
