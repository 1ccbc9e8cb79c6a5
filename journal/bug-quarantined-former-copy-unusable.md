# `recover` cannot use the quarantined last copy of a former team (open)

- **Found by:** a model that retested the fix of the [transferred member](bug-transferred-member-deletes-last-copy.md), in 2 of 2 runs.
- **Symptom:** A node finishes a rebuild for its new team while its former team is lost and its sources restart. It quarantines the former
  copy, by then the last one. `recover` reports that no running node holds those rows, and empties them once that loss is accepted.
  The files stay in quarantine. It takes more lost zones than the cluster tolerates.
- **Cause:** The node must choose one copy while both may be the last. The choice is final, although the sources return seconds later.
- **Test:** `RebuildKnownIssue.RestartOfTheSourcesQuarantinesTheLastCopyOfTheFormerTeam` is the expected failure.

## A failed attempt

In 074edf45, the manifest recorded the quarantined copy. The node answered a survey with that copy instead of its open one, if no other node confirmed the former
and a teammate confirmed the open one. A salvage could then seed a team from the quarantined engine. On real processes, `recover` left 30,000 of 30,000 rows,
against 11,950 before (one run each).

It was undone, because two such members [hid a serving team](bug-former-copies-hide-serving-team.md), which is worse. It also did not help a node
that had since left its new team, or whose open copy was stranded or unconfirmed.

## Other options

- **Switch back as soon as the sources return.** That takes a counted replica from the new team without any command.
- **Copy the former rows into the new engine as dropped rows.** That takes as long as a rebuild, during which the new team would stay unavailable.
- **Describe both copies, and let the planner choose.** This looks sound, and has not been tried. `CopySurvey`, `RangeSource` and the seeds of a plan identify a copy
  by its node, so they would all change. The planner would also have to keep a node from seeding a team while its open copy is the best source of another range.
