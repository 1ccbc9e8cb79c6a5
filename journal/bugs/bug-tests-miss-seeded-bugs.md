# Tests passed although their bugs were present

- **Found by** a model that ran the seeded bugs, and mutated the fixes of tests that it had not written.
- **Symptom, cause and fix.** Each test in the last column fails with its seeded bug. No product code was at fault.

| Seeded bug | Why it was missed | Test |
|---|---|---|
| `retired_node_gets_a_log` | The retired node refuses the log too. | `PlacementTest.RetiredNodeGetsNoLogAlthoughNoOtherExists` |
| `coordinator_keeps_stale_value` | The scenario's coordinator also gets the value without `learn`. | `RegisterReplica.LearnsOnlyNewerValuesAndKeepsAHigherPromise` |
| `log_trims_uncommitted_tail` | The trimmed entries were still readable. | `LogAppend.TrimmingKeepsTheTailAboveTheKnownCommittedVersion` checks the trimmed version |
| `client_keeps_view_of_lost_history` | The scenario did not check that the restored view id is lower. | `RestoredCluster.FailsAClientThatHasSeenAHigherViewId` |
| `commit_reads_before_the_salvage` | It had no test. | `SalvageAdmission.RefusesOnlyReadsFromBeforeTheSalvage` |
| `node_takes_abandoned_relayed_view` | The controller made the late node exit before it relayed a view. | `AbandonedBranch.NodeWithoutAControllerIgnoresARelayedView` now checks that a node is offered the view |
| `restarted_coordinator_adopts_abandoned_epoch` | Later checks hid the mutation, and even the removal of `check_history_majority`, which it now is. | `AbandonedEpoch.LoneRestoredCoordinatorDoesNotAdoptIt` |
| `delta_applies_after_expiry` | The distributor moved away from the test's partition. | `TenantChangeOnce.AbandonedDeletionDoesNotApplyAfterItsExpiry` cuts off every stateless node |
| `revocation_ignores_older_nodes` | It had no test. | `RevocationBesideOlderNode.*` |
| `restarted_coordinator_adopts_abandoned_epoch`, again | The later check of a coordinator's own branch also refuses the adoption. It does not apply to a disk from before the fork. | `AbandonedEpoch.CoordinatorThatIsRestoredLastDoesNotAdoptIt` |
| `adoption_counts_earlier_epoch` | It is the original mutation of that entry (`>= epoch` to `<=`), which was replaced after it had passed the `Abandoned*` tests. It is not equivalent: it counts a voter from before the fork, and omits one with a later epoch. | `AdoptionMajority.ExcludesAVoterWithAnEarlierEpoch` and `IncludesAVoterWithALaterEpoch` |

`test_revocation_fails_until_the_generation_has_it` accepted any failure. In 2 of 4 attempts on a loaded machine, the controller detected the pause
before the request arrived, and the command failed without reaching the fix. The test now pauses the nodes once the command is connected (6 of 6 reached
the fix), requires the error of the fix, and checks that the credential is refused afterwards. It fails without `wait_until_enforced`.

`GoldenBytes.EveryPinnedFieldKeepsItsEncoding` compared only the number of samples, so the newest fields of 15 samples were unpinned. It now
fails until every field is pinned. Two messages were not listed at all, which the test still cannot detect.

- **Cost.** None in the product.
