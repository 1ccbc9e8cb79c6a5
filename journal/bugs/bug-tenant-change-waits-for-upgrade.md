# A tenant change hung if its distributor was succeeded by one of 0.2.0

- **Found by** a model that tested the operator's tools.
- **Symptom.** In a rolling upgrade, the distributor died during `tenant delete`, and the next one ran 0.2.0. The cluster served, but the command waited for its whole timeout (2 of 2).
- **Cause.** The client repeated its cancellation after each `unknown_service`. It had checked only the first distributor for outcome records.
- **Fix.** After `unknown_service`, it checks the current distributor in the same way, and fails with `commit_unknown_result_fatal` if that has no records.
- **Test.** `ReleasedDistributor.ChangeThatItsPredecessorReceivedHasAnUnknownOutcome` fails without it. On real processes, the command ends after about 1 s (2 of 2).
- **Cost.** One listing after such a refusal. The client no longer waits for a later distributor that could have known the outcome.
