# Commits above a storage quota

**Problem.** Every `set` counted as growth, so consumers that lease an item or update a counter could not drain a full queue.

| Option | Result |
|---|---|
| Admit a small write beside a clear | A clear of an absent key admits growth without bound, and a shorter value is still refused. |
| The client computes the difference | Needs trust, and does nothing for clients of 0.3.0. |
| A second, higher limit on the measured size | The overshoot of a fast writer exceeds any such limit at once. |
| The proxy reads the replaced rows | Chosen. Without read conflicts on them, 20 concurrent commits could count one cleared row 20 times. |

A lease usually adds a few bytes, so a transaction that changes a stored row may use a small tolerance. It is kept in the proxy's memory, and so begins
again with each generation. `disk_full` is unchanged, because any write takes disk space until a compaction.

Two process tests detected the refusal by overwriting a row with a value of equal size. They now insert a row.
`LateVersion.CommitThatNoResolverHasSeenDoesNotApply` uses a full team, because the measurement waits for the delta that the test delays.
