# A restore from snapshots of different instants gave up commits that running logs held

- **Found by:** a model that tested the operator's tools (2 of 2, and once in a random run).
- **Symptom:** Four nodes had snapshots of one instant, and a log node had one from 10 s and one recovery later. `recover` committed its salvage and then listed a loss.
  After the acceptance, a commit from before the first snapshot was absent, although two running nodes had it in quarantined logs.
- **Cause:** The late snapshot's cluster state had retired the earlier generation, on reports from storage that the restore had undone. No reader knew its logs,
  so the copies ended at their last flush.
- **Fix:** A recovery [reinstates](../../docs/design/recovery.md#reinstated-generations) the retired generations that a team needs. Unforced recoveries from restarted logs do so too,
  because their view replaces the stored states that describe those generations. If a reinstated generation ends early, the forecast lists the loss before the forced recovery changes anything.
  After an unforced recovery, if a member of the team is absent, or if only the successor has trimmed versions, the salvage lists it. No format changes.
- **Also fixed:** `status` advised `force-coordinators` if one group lacked all its logs, although the command keeps a state of which any group has a log.
- **Rejected, by reading:** Letting `force-coordinators` return to the earlier state. It would abandon the later commits without a loss id, as in
  `bug-returned-zones-replace-newer-state.md`.
- **Failed first version:** Readers left the reinstated generation at the successor's `begin_version`, where the successor had trimmed the copied tail. The earlier logs then retired
  with the last copy of that tail. The successor's `begin_version` now rises past the tail (`StaggeredRestoreOfATail.*`).
- **Tests:** Four other tests of `StaggeredRestore.*` and `RecoveryVersion.AdvisesNoEarlierStateIfAnotherGroupHasALog` fail without the fix.
  `StaggeredRestore.LateStorageCopyKeepsTheLaterCommits` guards the later history. Three tests of `partial_restore_test.cpp` required that a commit stays in a log file.
  Storage now reads those logs, which may then retire, so the tests require that a client reads the commit after `recover`.
  A model that tested the fix showed that they then passed with the mutation `unseen_retirement_is_trusted`. Three variants therefore keep the former names and assertions.
  Their restored log nodes start after the first recovery, so nothing is reinstated, and all three fail with that mutation.
  The script on five processes passes 2 of 2, and once with a second log group.
- **Regressions:** `bug-returned-machine-blocks-recover.md` and `bug-old-readers-wait-at-log-gap.md`.
- **Cost:** Such a recovery, and each forecast for it, waits up to 1 s for the stored views and 1 s for the logs.
- **Limits:** A retired log stays unread, and the loss is listed as before, in these cases:
  - Every node with a log of its generation, or every node whose stored view describes it, starts after the first recovery has completed (`RetiredLogThatStartsLateStaysUnread`).
  - A controller that ran during the restore has replaced those views, or every group has a continuous log.
  - A storage node runs 0.2.0, which ignores the gap.
  - A forced recovery lies between the snapshots, or so many recoveries that the history no longer lists its timeline (it keeps 16 retired ones).
