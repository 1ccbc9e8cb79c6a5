# A new coordinator spins until its first value is synced

- **Found by:** a model that ran the disaster scenario.
- **Symptom:** Seeds 57, 93 and 164 of `--scenario disaster` never ended. A real node would have spun for the length of one sync.
- **Cause:** The fix in `bug-interrupted-create-strands-nodes.md` delayed the published membership, but not its reported number.
  The node kept contacting itself for the later epoch, and dropping that contact.
- **Fix:** Both come from `find_publishable_value`.
- **Test:** `SingleHistory.NewCoordinatorWaitsForTheSyncOfItsFirstValue` hangs without it. The three seeds pass.
- **Cost:** None.
