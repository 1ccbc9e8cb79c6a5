# A watch misses a change that is reverted while it is disconnected

**Found by** a model that tested recorded histories.

**Symptom.** The client was paused while all storage nodes restarted. The key had another value for 2 s, and the watch stayed
pending.

**Cause.** A reopened stream compares the current value. Storage nodes keep 5 s of versions and no version for each key, so after
a longer gap they have no trace of the change.

**Fix.** None. The manual now states the limit, as `client/watch.h` did, and recommends watching a counter.
Firing after each such gap would break the promise that a watch fires only for a change. FoundationDB's API reference states the same limit.

**Tests.** `watch_misses_reverted_change` is the expected failure. A fix needs a stored version for each key, also for a cleared one, which changes the format of every row.

**Cost.** None.
