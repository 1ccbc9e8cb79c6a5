# `recover` could not use the quarantined last copy of a former team

- **Found by:** a model that retested the fix of the [transferred member](bug-transferred-member-deletes-last-copy.md).
- **Symptom:** A node finished a rebuild for its new team while its former team was lost and its sources restarted. It quarantined the former
  copy, by then the last one. `recover` reported that no running node held those rows, and emptied them once that loss was accepted.
- **Cause:** The node must choose one copy while both may be the last. The choice was final, although the sources returned seconds later.
- **Fix:** The manifest records the quarantined copy with its description. For each survey the node chooses again: it offers the former copy if no other
  node confirms it, and if its open copy follows its stream and another node confirms that one. If the salvage selects it, the node seeds the team from a checkpoint of
  the quarantined engine. The salvage itself is unchanged.
- **Rejected:** To switch back as soon as the sources return would take a counted replica from the new team without any command. To copy the former rows into
  the new engine as dropped rows takes as long as a rebuild, during which the new team would stay unavailable.
- **Tests:** `LastFormerCopy.SeedsATeamInASalvage` and `.SeedsATeamDespiteRestartsBeforeAndAfterTheSurvey` fail without it. They replace the expected failure, which
  asked for no quarantine; the files stay there. Four more cases cover when the copy must not be offered. On real processes,
  `recover` now lists the copy and leaves 30,000 of 30,000 rows, against 11,950 before (one run each).
- **Cost:** The storage manifest gains a field. A node with such a record answers a survey up to 1.5 s later.
- **Limit:** While its open copy is stranded or unconfirmed, as after the loss of the logs, the node offers only that one. The record ends
  when the node leaves its new team and deletes that copy. The files then stay in quarantine. `FormerCopyKnownIssue.*` is the expected failure.
