# Hot keys starved transactions

**Found by** a model that tested recorded histories (`slow_writer_starves`, `backoff_outlasts_reservation`), a model that tested leads
on the clients (`blind_writes_starve_reader`, `widened_ranges_starve_reader`, `resolvers_livelock_*`), and a model that tested the
reservations of tenant changes (`tenant_changes_starve_writer`).

**Symptom.** Without any fault, a transaction made no commit in 45 s if it read a hot key and took over 250 ms, had had 16 conflicts,
met blind writes, or had widened ranges. A tenant on two resolvers committed nothing for 30 s. Conflicting tenant changes blocked the
only writer of another key for 54 s.

**Cause.** A reservation did not protect its holder. It ended after 250 ms, even during the client's backoff of up to 1 s. It admitted
blind writes. Each resolver had its own, and recorded the writes of transactions that another rejected. Holders that could not
commit took one reservation after another, and nothing bounded the time for which they blocked others.

**Fix.** [Read reservations](../../docs/design/contention.md#read-reservations) moved from the resolvers to the sequencer, which sees whole
transactions and rejects writers before any resolver does. A reservation lasts twice the attempt, defers blind writes, and is followed
by an equal time without one. Tenant changes use the same rule. The client's backoff is at most 200 ms, and a retry without `on_error`
inherits its conflict count even while its predecessor exists.

**Tests.** Seven in `tests/unit/transactions/starvation_test.cpp` failed before the fix. `read_reservations_test.cpp` replaces the
test of the resolver's reserved spans. On real processes, each starved reader committed in its sixth attempt, and the writer beside the
tenant changes took at most 0.3 s. In the divided tenant, the longest gap between commits was 6.2 s with `on_error`,
and 2.3 s without.

**Cost.**

- A blind write of a reserved key waits for the holder's attempt, or up to 5 s for a dead holder.
- 32 clients that all conflict on one resolver made 30 commits in 60 s with attempts of 1.2 s, and 111 with attempts of 0.3 s. The
  tester had counted 50 and 199 before.
- `hot-range` (2,000 clients, 50 keys), as the mean of eight simultaneous pairs of 8 s at `-O1` and a load average of about 150:
  7,567 commits/s before and 7,659 after with one key, and 3,332 and 3,158 with two keys. The later build also had other changes.
- In simulation, 2,000 clients of one key with attempts of 20 ms made 239 commits in 10 s, about half of the limit.
- One new field; the format versions stay. Blind writes through a commit proxy of 0.2.0 are not deferred.
