#pragma once

// Decisions that RocksDB's leveled compaction gets wrong for ingested batches, whose sizes range
// from one row to many megabytes. journal/rocksdb-write-path.md has the measurements.

#include <cstdint>
#include <string>
#include <vector>

#include "roles/storage/persistence/engine.h"
#include "roles/storage/rocksdb/table_totals.h"

namespace cirrus::rocksdb_engine {

inline constexpr int kMaxLevel0Trigger = 16;
// At most two small files exist, and they alone must not start a compaction.
inline constexpr int kMinLevel0Trigger = 3;

// The target size of the level into which level 0 compacts, and also the limit of level 0.
inline constexpr uint64_t kBaseLevelBatchCount = kCompactionBatchCount / 2;

struct TableFile {
  std::string name;
  uint64_t byte_count = 0;
  uint64_t deletion_count = 0;
  bool is_being_compacted = false;
  uint64_t entry_count = 0;
  // The file bytes of all levels that its range and point tombstones cover.
  uint64_t cleared_bytes = 0;
  Bytes first_key;
  Bytes last_key;
};

struct TreeShape {
  std::vector<TableFile> level0_files;  // Newest first.
  // Of the level into which level 0 compacts.
  uint64_t base_level_entry_count = 0;
  uint64_t base_level_bytes = 0;
  // Of all levels below level 0.
  uint64_t lower_level_bytes = 0;
  std::vector<std::vector<TableFile>> lower_levels;  // From level 1; each in key order.
};

// Empty if there is nothing to do.
struct Compaction {
  std::vector<std::string> input_names;
  int output_level = 0;
};

// Returns the newest files if they are small enough to be merged within level 0. Otherwise light
// traffic would rewrite the base level after every few batches.
Compaction select_small_files(const TreeShape& shape, uint64_t batch_bytes);

// Returns the file below level 0 whose tombstones free the most for each byte that moving it down
// one level rewrites, unless no file frees enough. RocksDB 7.8 schedules by file sizes alone.
Compaction select_reclamation(const TreeShape& shape, uint64_t batch_bytes);

// Returns a file of the last level that spans one of `boundaries`, to be rewritten in parts.
Compaction select_split(const TreeShape& shape, const std::vector<Bytes>& boundaries);

// Returns the count of level-0 files at which they should be compacted. A high count saves
// rewrites of the base level, and costs space and read time. `read_count` is that of one batch
// interval.
int choose_level0_trigger(const TreeShape& shape, uint64_t batch_bytes, uint64_t read_count);

// Whether new tables of the last level should be compressed. Data that does not shrink is not worth
// the CPU time, so only a sample of it is compressed, which shows when that changes. Data that does
// shrink stays compressed at any size, because its compactions would otherwise refill the space
// that a conversion, a move or a clear has freed.
bool should_compress(const TableTotals& totals, uint64_t batch_bytes);

// Returns the limit on compaction output, in bytes a second. Bursts delay the syncs of a log on the
// same disk, so the limit is low until compaction falls behind.
int64_t choose_compaction_rate(const TreeShape& shape, uint64_t batch_bytes,
                               double incoming_bytes_per_second);

}  // namespace cirrus::rocksdb_engine
