# `recover` could not use the quarantined last copy of a former team

- **Found by:** a model that retested the fix of the [transferred member](bug-transferred-member-deletes-last-copy.md), in 2 of 2 runs.
- **Symptom:** A node finishes a rebuild for its new team while its former team is lost and its sources restart. It quarantines the former
  copy, by then the last one. `recover` reports that no running node holds those rows, and empties them once that loss is accepted.
  The files stay in quarantine. It takes more lost zones than the cluster tolerates.
- **Cause:** The node must choose one copy while both may be the last. The choice is final, although the sources return seconds later.
- **Fix:** The node stores a description in the quarantined directory, and lists it in a separate message, so the description of its open copy is unchanged.
  The salvage and its forecast [choose](../../docs/design/storage.md#former-copies) a former copy only for ranges without any other source, and only if the same survey
  shows that the node's open copy is redundant. The seeded team names the copy by its id, because both copies may have the same version.
- **Tests:** The three cases of `QuarantinedLastCopy` run the salvage and its forecast on a simulated cluster, and fail without the choice. They replace the expected
  failure, which asked for no quarantine. `FormerCopyChoice.*` covers the conditions, and `LastFormerCopy.*` the node.
  On real processes, `recover` leaves 30,000 of 30,000 rows, against 18,250 before. It also leaves all rows with `--without-logs`, with teammates of 7defc95, and after
  the repair of a team whose only copy was on that node (one run each).
- **Cost:** Each survey takes one more round trip, and each node lists its data directory for it. There is one new file, one new message, and a field each in `Team` and `LossReport`.
- **Limits:** While the team of the node's open copy needs that replica, `recover` lists the former rows as empty, and names the node and the remedy. An older open copy
  takes precedence over a newer former one. Copies that an older version has quarantined, or that were quarantined for another cause, have no description.

## A failed attempt

In 074edf45, the manifest recorded the quarantined copy. The node answered a survey with that copy instead of its open one, if no other node confirmed the former
and a teammate confirmed the open one. A salvage could then seed a team from the quarantined engine. On real processes, `recover` left 30,000 of 30,000 rows,
against 11,950 before (one run each).

It was undone, because two such members [hid a serving team](bug-former-copies-hide-serving-team.md), which is worse. It also did not help a node
that had since left its new team, or whose open copy was stranded or unconfirmed.

## Other options

- **Switch back as soon as the sources return.** That takes a counted replica from the new team without any command.
- **Copy the former rows into the new engine as dropped rows.** That takes as long as a rebuild, during which the new team would stay unavailable.
