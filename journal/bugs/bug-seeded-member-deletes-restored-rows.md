# A new member of a salvaged team served a restored shard as empty

**Found by** a seed of the simulator's disaster scenario, which a model ran after an unrelated change. It has not been reproduced on real processes.

**Symptom.** After a salvage, one replica had 29 rows in a shard where the seed had 68, and reads missed acknowledged rows.

**Cause.** The salvage restored rows that the seed had kept of a range that left its team. A new member copied a checkpoint from just before the
team's first version, in which those rows are still marked as dropped. The seed confirmed a copy of the range, so the member deleted the rows, and
then applied `restore_range` to the empty range.

**Fix.** An opened copy deletes no dropped rows until it has applied a further version.

**Test.** `RestoredRange.IsKeptByAMemberWhoseCheckpointPrecedesTheSalvage`.

**Cost.** After a restart, the deletion of dropped rows waits for the first batch from the logs.
