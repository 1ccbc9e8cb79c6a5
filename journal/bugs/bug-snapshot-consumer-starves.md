# A slow consumer that finds its row with a snapshot read starves

- **Found by** a model that retested the fix for [reverse consumers](bug-reverse-batch-consumer-starves.md). The bug is older than that fix.
- **Symptom.** A slow transaction finds a queue's first row with a snapshot read, adds a read conflict for that key and clears it. Beside a faster consumer it never
  commits (3 of 3 on real processes). One that reads from a moving cursor needed 21 to 140 attempts. A slow reader of the last row starved too. No item is lost or delivered twice.
- **Cause.** A reservation covers the read conflicts of the last attempt. That is one key, which the faster consumer has already removed.
- **Fix.** The sequencer remembers the reads of the last 1,024 to 2,048 requests. A widened request extends each read that has moved to the prefix that it shares with the previous attempt's.
- **Option not taken.** To reserve the whole tenant after some number of conflicts needs no state. But all clients of one overloaded key reach any number, and would block their tenant's other writers half of the time.
- **Test.** `MovingReadStarvation.*`, which were the expected failures.
