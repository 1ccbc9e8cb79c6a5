# Growth with the size of a transaction

## Problem

No operation may grow faster than its input. `benchmarks/measure_growth.py` and `benchmarks/time_python_binding.py` run each
untuned case at sizes n and 10n. The figures here come from single runs on shared cores, at a load average near 80; the final ones
are in [the performance page](measurements/performance.md).

## Read-your-writes

Three patterns were quadratic. Client CPU of one Python transaction, in ms, at 300 and 3,000 repetitions:

| Pattern | Cause | Before | After |
|---|---|---|---|
| Set a key and start a range read, without waiting | Each running read forced a copy of the whole index. | 37, 1,402 | 13, 126 |
| Read the first row and clear it | Each read fetched all the cleared rows again, and added a conflict range for each gap between them. | 195, `transaction_too_old` | 123, 824 |
| Add to a counter and read it | Each read copied and applied all the earlier additions. The round trips hid that at these sizes. | 103, 847 | 48, 722 |

For the first, I considered two smaller fixes. Copying only the writes that a read can reach is itself quadratic when many clears
follow the first stored row. Making a later read wait for the running ones turns a pipeline into serial round trips. A treap with
shared nodes has no such case, and takes 120 lines.

For the second, a serializable read marks the empty range before its first row as cleared in the index. That is safe because the
read has already added the conflict ranges for it. The same step, added after the run above, records the value of a key with atomic
operations, which removes the round trips of the third pattern. A general read cache was not built: it would copy every value in
the main job.

## Conflict ranges

20,000 ranges cost the stateless process 24 times as much as 2,000 (45 ms against 1.8), and all servers 17 times. Each read range
searched some 25 aligned summaries of the concurrent transactions' writes, with a map lookup for each. All ranges of a transaction
cover the same writes, so the resolver now sorts those once when the number of queries exceeds an eighth of the writes. The servers'
growth fell to 9.7 and 9.4 times.

## Reverse scans

A scan of 100,000 rows cost the native client 20 times as much as one of 10,000. Page faults led its profile: the 30 MB result
doubled its way into new pages. Growing by a factor of 8 gave 16 and 19 times, which is within the noise. The servers' profile has
the same shape at both sizes, and their growth varied from 10 to 20 times; a 3 MB range fits the CPU cache and a 30 MB one does not.

## Not changed

A storage node copies a value for each `append_if_fits`, so n appends to one key are quadratic until the value reaches its limit of
100,000 bytes. 300 and 3,000 appends of 10 bytes took 5 and 52 ms.

The final runs left four factors above 10: the client's 16 to 18 for long scans, 12 to 14 for 10 MB commits through the C ABI,
up to 13 for those commits on the servers, and 12 for native read-your-writes. I did not profile the second. The last is probably the
logarithm of the index and of the workload's own model.
