# A joiner repeated its copy for two minutes

- **Found by:** the seed 640000938 of 0.4.0, which a model ran.
- **Symptom:** A copy that takes 21 s had not finished after 110 s.
- **Cause:** The joiner spent two timeouts on a source with a hung disk, because it retried for as long as the first attempt had taken. Two checkpoints of the next source then
  expired, each after about 25 s. The allowance for compaction counted files, of which one may hold most of the bytes.
- **Fix:** A source that has sent nothing is not retried before the others. A checkpoint lasts until it has delivered four bytes for each one that the receiver had to discard.
- **Tests:** `StorageRepair.RebuildAsksAHungSourceOnlyOnce`; `LongRebuild.*` still shows that the logs are trimmed.
- **Cost:** A checkpoint may hold the logs for longer while compaction replaces large tables.

The seed 1235456321 had a similar message, but no bug. The simulator delayed the joiner's opening until 74 s of the 120 s for the repair had passed. The joiner then applied
120 s of the stream in 45 s, and was 3.6 s behind at the deadline. The check was wrong: it gives every other fault 120 s after its end, and after this one, which lasts up to 90 s,
it demanded a replay at 3.6 times real time from nodes that may have 128 KiB of memory. The deadline stays for the copy, the membership, the coordinators and the old generations.
Only if all of those are complete by then does the remaining lag get until 120 s after the delay.
