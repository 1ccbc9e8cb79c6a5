# Nodes of 0.2.0 waited at the gap of a reinstated generation

- **Found by:** a model that tested the fix of `bug-staggered-restore-drops-logged-commits.md` during an upgrade. No release has this bug.
- **Symptom:** A storage node of 0.2.0 that started after the reinstatement kept its team unavailable, and `recover --accept-loss` failed (2 of 2).
  With a stateless node of 0.2.0, recoveries repeated, and `recover` took 11 to 36 s instead of 1.8 s.
- **Cause:** That release ignores `last_readable_version`, so its copies and metadata followers asked the logs for the missing versions without limit.
  The recovery can check the release of registered nodes only.
- **Fix:** The log enforces `last_readable_version` for such subscriptions, with replies that 0.2.0 understands: `stream_trimmed`, or an empty batch across the gap.
- **Rejected, by reading:** Reinstating nothing while any registered node runs 0.2.0. That misses a node that starts later, and gives up commits to avoid a delay.
- **Tests:** `StaggeredRestore.ReaderOfThePreviousReleaseDoesNotWaitAtTheGap` fails without the fix.
- **Cost:** One lookup in the view per subscription. No format changes.
- **Limits:** By reading, a reader of 0.2.0 still waits if all nodes with that log run 0.2.0 too; upgrading either ends the wait.
  A log enforces the gap only once its node has the view that records it.
