# `recover` emptied a serving team whose members offered their former copies

- **Found by:** a model that tested 074edf45, the attempt to [salvage a quarantined former copy](bug-quarantined-former-copy-unusable.md). No release had this bug.
- **Symptom:** Two members of a team each had a quarantined copy of a lost former team, and the third member was down. `recover` reported that no running node held
  the rows of the serving team, and the advised command emptied them (116 of 116 sampled rows; it repeated in 2 of 2 runs).
- **Cause:** A node described its former copy instead of its open one if a teammate confirmed the open one. A confirmation does not tell which copy the teammate
  describes, so both members hid theirs.
- **Fix:** The offer of former copies and its manifest field are removed, so a node always describes its open copy. The two other fixes of 074edf45 stay.
- **Rejected:** To count only the confirmation of a teammate with a lower node id. That teammate can fail between its confirmation and the survey, or be missing from
  the survey, and the planner would again see no copy. Only the planner knows which copies a survey contains.
- **Test:** `LastFormerCopy.DoesNotHideTheOpenCopyFromASurvey` fails without the fix. On real processes, `recover` now lists only the lost team,
  and keeps all 194 sampled rows of the serving one (one run).
- **Cost:** The earlier bug was open again, until the salvage itself chose between the copies.
