# Expiry lagged by tens of seconds with many deadlines, and after a move or a restart

- **Found by:** models that tested the limits: `expiry_lags_with_many_deadlines`, `full_deadline_index_stalls_expiry`, `shard_move_delays_expiry`, `rolling_restart_suspends_expiry`, `sweeps_exceed_memory`.
- **Symptom:** Due keys stayed for 20 to 60 s with a few million rows. Sweeps of long keys took a node above `--memory`.
- **Cause:** The index was in memory. Beyond a 64th of the memory an entry covered many rows, which a sweep had to scan, and a restart or a move scanned all rows. Sweeps were bounded by counts.
- **Fix:** The engine stores one entry (tenant, time, key) for each deadline, in the batch of its row; [the design](../../docs/design/expiry.md#the-index) has the rules. Sweeps are bounded by bytes.
- **Tests:** `DeadlineIndexModel.*` interleaves sweeps, batches, restarts and rebuilds; `StoredDeadlineIndex.*` counts the rows that a sweep reads; `Engines/ManyDeadlines.*`.

## Options

None of the rejected ones was built.

| Option | Why not |
|---|---|
| A minimum deadline for each block or section | With deadlines in random order, each due key costs a scan of its section. It also needs code in both engines. |
| Entries as rows of the row table | It gives batching and rollback for free, but a move would push millions of entries through the read window, and shrink it. |
| An exact index, which reads the old row at each write | A blind renewal of a cold row would wait for the disk. |
| **Entries as hints, and a rebuild when they have doubled** | Chosen. A clear or a plain set costs nothing, and the outdated entries stay in proportion to the others. |

## Wrong guesses

- The first plan rescanned after every recovery that is not provably lossless. That includes each restart of all nodes. The index now stores the last version that it has read, and rescans only if that is lost.
- A record's `scan_key` had an empty key as its default. An absent field decodes as the default, so every restart rescanned. All scenarios passed; only the test that counts examined rows failed.
- On a full disk, sweeps dropped all renewed entries for a scan that itself waited for the disk, so those keys stayed (`full_disk_drops_deadline_entries`, found by a model that tested this fix). The memory now keeps near entries,
  and a scan looks for them; `ARenewedKeyExpiresWhileFullDisksRefuseTheEntriesOfOthers` shows it.

## Measurements

Single runs on 4 cores of a machine with a load average of 60 to 150.

| Script | Delay after the fix |
|---|---|
| `expiry_lags_with_many_deadlines` | p99 0.2 s, with 0.09 cores |
| `full_deadline_index_stalls_expiry` | At most 0.24 s |
| `shard_move_delays_expiry` | p99 0.24 s |
| `rolling_restart_suspends_expiry` | 0.2 s |

`many_deadlines_delay_expiry_in_maintenance` has 3,000 due keys a second, in random order, on nodes of 256 MiB. All nine nodes and the clients shared those 4 cores with other tests. The delays are the median and the p99.

| `KEY_COUNT` | The 40 s after the load | Rolling restart | Move | Peak memory |
|---|---|---|---|---|
| 3,000,000 | 0.20 s, 0.70 s | 0.21 s, 0.76 s | 0.17 s, 0.48 s, in 45 s | 226 MiB |
| 30,000,000 | 0.21 s, **3.75 s** | 0.19 s, 0.44 s | 0.23 s, 0.86 s, in 156 s | 227 MiB |
| The same, beside three other clusters on those cores | **18 s, 27 s** | 0.38 s, **9.8 s** | 0.20 s, 0.77 s, in 179 s | 230 MiB |
| The same, once scans pause for twice the time of a step | 0.53 s, **13 s** | 0.24 s, 0.65 s | 0.33 s, 1.30 s, in 239 s | 226 MiB |

The bold figures miss the goal. In the last two runs the delay was highest when the load ended, and then fell steadily: sweeps fall behind while an unthrottled load of 70,000 to 100,000 deadlines a second saturates the nodes.
The pauses of the scan did not end that. Which resource the sweeps lack was not measured.

After a rolling upgrade of a cluster of 0.4.0, none of 5,000 older keys remained 2 s after their deadline.

[A later fix](bug-bulk-load-delays-expiry.md) found the cause of those, and that of `renewed_entries_delay_expiry`.

## Costs

- An entry takes a second copy of its key on disk, outside the storage quota, and about 150 bytes of memory until its batch.
- A renewal of a row that is not in memory leaves an outdated entry, which later costs one read on each member.
- A tenant that keeps adding deadlines is rescanned each time that they double.
- Rows of release 0.4.0 are scanned once. Their keys expire only after that scan has reached them.
