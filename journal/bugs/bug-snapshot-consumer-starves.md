# A slow consumer that finds its row with a snapshot read starves (open)

- **Found by** a model that retested the fix for [reverse consumers](bug-reverse-batch-consumer-starves.md). The bug is older than that fix.
- **Symptom.** A slow transaction finds a queue's first row with a snapshot read, adds a read conflict for that key and clears it. Beside a faster consumer it never
  commits (3 of 3 on real processes). One that reads from a moving cursor needed 21 to 140 attempts. No item is lost or delivered twice.
- **Cause.** A reservation covers the read conflicts of the last attempt. That is one key, which the faster consumer has already removed.
- **Fix.** None was tried. The sequencer does not learn the range of a snapshot read, and reserving it would delay the writers that such a read is meant to admit.
  `examples/partitioned_queue.py` uses this pattern with a random partition per attempt; it was not run with a slow consumer.
- **Test.** `QueueStarvationKnownIssue.SlowConsumerWithASnapshotReadStarves` is the expected failure.
