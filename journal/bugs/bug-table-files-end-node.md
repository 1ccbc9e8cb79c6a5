# A failed removal, or too many tables, ended a storage node

- **Found by:** a model that tested the engine on real processes (`table_removal_without_space_ends_node`), and saw the second bug with 68 tables under a low descriptor limit.
- **Causes:** `ENOSPC` from `unlink`, which a copy-on-write file system can return, counted as a fatal error, and the table had left the queue. Every table kept one or two descriptors.
- **Fix:** removals of tables, checkpoints and converted files stay pending, and wait for space like writes. A table keeps descriptors only while half of the limit is free, and otherwise opens its file for each read.
- **Rejected by reasoning:** a cache of descriptors, because it would add a lock to every read for a case that the packaged limit of 524,288 never reaches.
- **Tests:** `EngineSpace.RemovalThatLacksSpaceIsRepeated`, `DescriptorLimit.*`.
- **Cost:** under a low limit, reads of the further tables run on a thread and cost an `open`.
