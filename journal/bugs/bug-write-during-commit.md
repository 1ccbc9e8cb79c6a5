# A write during a pending commit escaped `used_during_commit`

**Found by** a model that tested leads on the clients.

**Symptom.** A `set` after `commit()` was dropped, and the commit succeeded. During the commit of a tenant change, a later `clear`
applied and a later creation was dropped.

**Cause.** Writes did not wake the network thread, so they ran after the commit. A tenant change did not mark the commit as
started, and writes of special keys did not check for one.

**Fix.** Writes wake the thread while a commit is pending. Tenant changes run inside `Attempt::commit`, and every write checks for
a running commit.

**Test.** `test_write_fails_a_pending_commit`, whose four cases fail on 0.2.0.

**Cost.** One relaxed atomic load for each write; not measured.
