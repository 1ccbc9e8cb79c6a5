# A blocked stderr lost audit events

- **Found by:** a model that tested the code.
- **Symptom:** While the log collector was stopped, `tenant delete --force` succeeded and left no event.
- **Cause:** Audit events shared the lossy queue of all events.
- **Fix:** A change waits until its `audit_request` is written. After 1 s the event goes to the file `audit-spool`, which the node later copies to stderr, also after a restart. If that fails too,
  only revocations, `recover` and `force-coordinators` apply.
- **Tests:** `test_audit_spool.py`.
- **Cost:** Each administrative change waits for two writes of another thread, and for two syncs while stderr is blocked. The first spooled event may appear twice.
- **Rejected:** Writing each event to the disk first would block `tenant delete` on a full disk, for which it is the remedy.
