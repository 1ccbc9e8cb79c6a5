#pragma once

#include <rocksdb/db.h>

#include <vector>

#include "base/time.h"
#include "roles/storage/persistence/engine.h"
#include "roles/storage/rocksdb/compaction_policy.h"

namespace cirrus::rocksdb_engine {

// Steers a database's compactions from the thread that writes its batches.
class CompactionControl {
 public:
  CompactionControl(rocksdb::DB& database, uint64_t batch_bytes)
      : database_(database), batch_bytes_(batch_bytes), options_(database.GetOptions()) {}

  // Waits while level 0 is too large, merges its small files, and adapts the options.
  // `read_count` counts the reads since the previous call.
  Status prepare_batch(uint64_t file_bytes, uint64_t read_count);

  // Starts to reclaim the space of large cleared ranges. Call it after a batch is ingested.
  Status reclaim_cleared_ranges(const std::vector<KeyRange>& cleared_ranges);

 private:
  struct Reclamation {
    KeyRange range;
    uint64_t initial_file_bytes = 0;
    int remaining_attempt_count = 0;
  };

  TreeShape read_shape() const;
  uint64_t read_background_error_count() const;
  void adapt_rate(const TreeShape& shape, uint64_t file_bytes);
  Status set_options(int level0_trigger, bool is_compressing);
  Status compact_files(const std::vector<std::string>& names, int output_level);
  Status continue_reclamations();
  Status compact_lower_levels(const KeyRange& range);

  rocksdb::DB& database_;
  uint64_t batch_bytes_;
  rocksdb::Options options_;  // As the database was opened.
  Instant previous_batch_time_;
  int level0_trigger_ = kMaxLevel0Trigger;
  bool is_compressing_ = false;
  // RocksDB's count of failed compactions: as last read, and as of the last successful ingestion.
  uint64_t observed_error_count_ = 0;
  uint64_t tolerated_error_count_ = 0;
  std::vector<Reclamation> reclamations_;
};

}  // namespace cirrus::rocksdb_engine
