# A new controller approved a stop as for three zones

- **Found by:** a model that tested the [stop approvals](bug-approved-stop-ends-service.md), with `new_controller_forgets_fourth_zone`.
- **Symptom:** One of four machines was dead. `/safe-to-stop` refused the others, and approved them after a change of the controller. Nothing committed after that stop.
- **Cause:** Only the controller's memory knew the dead node, and for at most 10 minutes.
- **Fix:** The register names one undrained node from each of up to six zones. A dead one counts as a spare zone until it is drained, or a node of a new zone replaces it. The refusal names it, and `drain` accepts its address.
- **Rejected, by reasoning:** storing every zone that has ever registered. Three machines of which one was replaced under a new name would never get a stop approved again.
- **Tests:** `StopApprovals.DeadFourthZoneCountsUntilItsDrain`, `StopApprovals.ReplacedZoneOfThreeIsNoSpareZone`.
- **Cost:** One stored field, and a write of the register when a listed node is replaced. An operator who shrinks a cluster to three zones must drain the removed node.
