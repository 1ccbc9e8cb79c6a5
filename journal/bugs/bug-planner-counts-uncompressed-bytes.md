# Repair and conversion misjudged the space of compressed tables

- **Found by:** a model that tested the engine on real processes: `spare_refused_for_uncompressed_size`, `conversion_inflates_compressed_copy`, `damage_repair_keeps_obsolete_tables`.
- **Symptoms:** empty spares of 1,500 MiB were refused for a copy of 160 MiB. A conversion inflated a compressed copy until commits failed. The repair of one flipped bit on each member ran out of space.
- **Causes:** the planners took the bytes of keys and values for bytes on disk. The native engine compressed only above 40 batches of its own rows, whatever the disk had free.
  The extraction of readable rows wrote batches, whose compactions left obsolete tables that only an open replica deletes.
- **Fix:** nodes report the size of their tables, and a ratio for each shard; one ratio for a team would misjudge an incompressible tenant beside a compressible one.
  The engine also compresses above an eighth of the free space, so rows that arrive from a compressed source cannot fill a disk by inflating. A conversion and an extraction announce their rows, so they compress from the start.
  The extraction loads the base run. The continuation of a closed copy deletes obsolete tables after each batch. A conversion waits outside the margin in which tenants are restricted.
- **Tests:** `EngineSpace.*`, `TransferSpace.SpareNeedsRoomOnlyForTheCompressedCopy`, `TransferSpace.EvacuationNeedsRoomOnlyForTheCompressedShards`.
- **Measured:** the damaged copies of 409 MiB healed with 2.3 times that free.
- **Cost:** two fields in each heartbeat, one in each shard measurement, and one `statvfs` for each batch and compaction. A conversion needs 17 batches and the margin free, instead of 10 batches.
  On a tight disk, a database that fits the page cache now pays for decompression. A node of 0.4.0 still reports uncompressed sizes.
