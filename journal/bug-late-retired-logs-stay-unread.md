# After a staggered restore, retired logs that all started late stayed unread

- **Found by:** the model that fixed `bug-staggered-restore-drops-logged-commits.md`, as a limit of that fix.
- **Symptom:** The restored copies needed a retired generation whose log nodes all started after the first recovery. `recover` listed their commits as lost.
- **Cause:** The recovery omitted a generation whose running logs supplied nothing, and its view replaced the stored views that described it.
- **Fix:** Such a generation is listed, with a gap, if one of its log nodes is absent. The next forced recovery [shortens that gap](bug-late-log-stays-behind-recorded-gap.md).
  The forecast ignores a reinstated group without a running log, so that `recover` needs no loss id because of it.
- **Tests:** `StaggeredRestore.RetiredLogsThatAllStartLateAreRead` is the former expected failure. Three tests of `partial_restore_test.cpp` require that nothing is reinstated.
  Their storage nodes now start after the recovery too; their assertions are unchanged, and all fail with the mutation `unseen_retirement_is_trusted`.
- **Cost:** By reading: if a team is down, an outdated copy of it returns, and a log node of that copy's generation is gone, `status` names that generation and mentions
  `--without-logs` until the team returns.
- **Limit:** If the copies start late too, nothing is reinstated (`RetiredLogThatStartsLateStaysUnread`, which now shows that case).
