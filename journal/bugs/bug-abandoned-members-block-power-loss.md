# Members with abandoned commits blocked the recovery from a power loss

- **Found by:** a model tester, on nine nodes.
- **Symptom:** `recover` had accepted the loss of commits that only two stopped members held. After a further power loss all nodes started, but the cluster waited for a second `recover`.
  `status` advised starting one of those two, which both ran. No commit was lost.
- **Cause:** `HistoryGuard` refuses such a node, and only a published view fences or admits it. It was thus unregistered, `TeamWait` counted it as absent, and no view was published.
- **Fix:** The guard keeps the position of each refused node. The wait treats a member that the claimed incarnation must fence like one that runs without its copy: it is not awaited, and is no witness.
- **Why it loses no commit:** Such a disk has never followed the current incarnation, so it has none of its commits. It still counts in the team's size, so any absent teammate is awaited as before.
  The rule does not apply while the incarnation is pending, while the node opens its copy, if it knows a later epoch of the coordinators, or if the refusal predates the register's last generation.
  The abandoned commits stay on its disk: in the script, both members put their copies in quarantine and copied the third.
- **Cost:** One position for each refused node in the controller's memory.
- **Limit:** A member that reports a later epoch, or an unrelated incarnation, still counts as absent.
- **Tests:** `AbandonedMembers.*` and the script `returned_members_block_power_loss`.
