# A recovery waited for members that ran at new addresses

- **Found by:** a model that retested fa5c7bd2, which caused it.
- **Symptom:** A recovery needed a full log node with a retired log, and the members of a team returned after `move-node`. It stayed in phase `recruit` (3 of 3). No row was lost.
- **Cause:** The log node asked the members at their addresses in the metadata, which only a running generation updates.
- **Fix:** `RecruitLogRequest` names the controller. If no member of a team confirms, the node gets their registered addresses from it, and asks there.
- **Test:** `UnconfirmedLogOnFullDisk.RecoveryEndsOnceAMemberStartsAtAnotherAddress` fails without the fix.
- **Cost:** One request for the node list each second for each check that lacks a team. A controller of an earlier build omits the field, so its recovery still waits.
