# The coordinators shrank to four, and two failures then stopped the cluster

**Found by** the history test. A model that tested logs and recovery, and did not write the code, scripted it.

**Symptom.** Of five machines, one was paused for 45 s, and two others were killed. After the first resumed, three machines ran and nothing committed.

**Cause.** The controller removed a failing member without a replacement after 30 s. Four coordinators need three votes, as five do, so the
removal only discarded the vote of a member that could return.

**Fix.** A failing member stays if its removal would leave an even number. `status` names it, and does not report `fully replicated` until it
returns, is replaced or is drained.

**Tests.** `FiveMachines.SurviveTwoFailuresAfterALongPauseOfAThird` and `CoordinatorPlanTest.OnlyADrainLeavesAnEvenNumber`.
`CoordinatorPlanTest.WithoutAReplacementRemovesOnlyAMemberThatStillFails` required the step from five to four, and now checks that from six to five.

**Cost.** With exactly five zones, a machine that is gone for good must be replaced or drained. Until then, a power loss of the other four
needs `force-coordinators`, because restarted coordinators wait for an absent peer.

**A regression of the fix.** Three of 600 seeds never became fully replicated again: the successor of one of four machines joined as a fifth
coordinator before the controller had noticed the loss, so the lost one stayed. For a short time the simulated operator drained it, which
weakened the check, and was undone. The set now grows only while no member is down and each has reported since the last registration
(`CoordinatorPlanTest.GrowthAwaitsAReportOfEachMember`).
