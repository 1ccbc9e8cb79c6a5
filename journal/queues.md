# Queues

## Problem

All consumers of a queue read its first row, so one commits and the others retry. 1, 8 and 64 consumers took 153, 140 to 565 and 167 items/s, and with 512 idle ones an item
cost 26 attempts. The goal: 64 consumers take 32 times as many as one at 1.2 attempts for each item, and at most 3 attempts with 512 idle ones.

Only the chosen design was built; the others were rejected on paper.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a claim returns | Keys, at the node's committed version. The client reads them as usual. | Rows at the attempt's read version save a round trip. But a read that waits can then never return a new row, and it ages. Adopting the node's version as the read version could order a read before a commit that an earlier read has seen. |
| Where idle consumers wait | At the storage node, before they have a read version | A watch must fire for every watcher, so each push costs 512 attempts. |
| How a claim ends | Its stream closes, after a message with the commit version | A timeout alone delays the item of each aborted attempt. A close alone offers a removed row again until the node has applied the commit. |
| What an empty or failed claim does | An ordinary range read, with conflicts on its rows | A retryable error costs the same attempt, but never ends if the rows are the transaction's own writes or its version is set. |
| What wakes a waiting request | A range in the watch index, for the first request of each range only | A scan for each committed version costs idle queues times batches. An exact interval index costs every mutation more than a hint deserves; nested ranges fall back to the scan every 500 ms. |
| Consumers that sleep on a watch | A read that met claimed rows stays until the range has been empty for 100 ms | Returning at once sends 511 consumers back to their watches after each item. A longer stay delays a consumer that only drains the queue. |

## Wrong guesses

- The first claim named the newest version that its client had seen. A new client has seen none, and a replica without waiters follows its stream lazily, so it answered "empty" after an acknowledged
  push. The ordinary read then returned the row without a claim, and a second consumer took it too; `NoConsumerSleepsOnTheItemOfACrashedOne` failed on that. An empty answer is now repeated with a fresh
  version that the attempt does not keep. Only reads of an empty queue pay for that.

## Measured

[The manual](../docs/queues.md#measurements) has the runs on processes: 24 to 25 times on 4 shared cores, which misses the goal of 32. Simulated, in one second: 444 items for one
consumer, and 22,456 items in 22,521 attempts for 64. With 512 idle consumers, 1,000 items took 1,000 attempts with `claim_wait_ms`, and 2,150 with watches.

The goal for idle consumers holds only while items keep arriving. With a wait of W seconds, N idle consumers make N / W empty attempts a second, so 512 with the example's 5 s need
about 50 items/s for 3 attempts each. A longer wait lowers that, but the example would notice a visibility timeout later. Consumers with watches need gaps below 100 ms and a few hundred items.

## Conflict range keys and the status key

`conflicting_keys` asks the resolvers for the last write of each read range after the conflict, with the request that validates first reads. The commit path is unchanged, and the
price is a result that can include later writes. Returning the ranges with the rejection would be exact, but adds a field to each hop of every batch.

The assertions of `tests/bindings/test_special_keys.py` also ran against FoundationDB 7.3.79, except that of the outage. That showed that its conflicting keys survive `on_error`, which ours now do too.
They also survive `reset` there, and not here. The predicates of errors 1038, 1039, 1051, 1078 and 1223, and a timeout that is set after a read began, gave the same results in both.

## On an idle machine

At 196a4ae4, 64 consumers took 24.0, 26.1 and 25.9 times the items of one, which misses the goal of 32; [the manual](../docs/queues.md#measurements) has the runs. An item's median latency rose from 1.4 to 3.9 ms, while
the servers used 2.6 cores and the client 0.7. With 513 consumers and one item, two of three runs had a p99 of 2 s. That may be the time that an idle consumer waits, and was not examined.
