#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <map>

#include "base/time.h"
#include "roles/storage/persistence/engine.h"
#include "roles/storage/rocksdb/compaction_policy.h"
#include "roles/storage/rocksdb/reader/live_tables.h"

namespace cirrus::rocksdb_engine {

// Steers a database's compactions. It derives each decision from the live tables, so a restart
// loses none.
class CompactionControl {
 public:
  CompactionControl(rocksdb::DB& database, LiveTables& tables, uint64_t batch_bytes)
      : database_(database),
        tables_(tables),
        batch_bytes_(batch_bytes),
        options_(database.GetOptions()) {}

  // These four are for the thread that writes batches, and compact nothing themselves.

  // Until the first call, no compaction runs.
  Status start();
  void adapt_rate_limit(uint64_t batch_file_bytes);
  // Waits while level 0 is full.
  void wait_for_level0();
  // Call it after a batch is ingested. `read_count` counts the reads since the previous call.
  void finish_batch(uint64_t read_count);

  // Keeps level 0 small from now on, because only the files of lower levels can be dropped.
  void minimize_level0() { should_minimize_level0_ = true; }

  // These two implement Engine::run_compaction_step() and Engine::stop_compaction().
  Result<bool> run_step(const std::vector<Bytes>& table_boundaries);
  void stop();

 private:
  TreeShape read_shape() const;
  uint64_t read_background_error_count() const;
  void measure_tables(TreeShape& shape);
  Status set_options(int level0_trigger, bool is_compressing);
  Result<bool> compact_files(const Compaction& compaction);

  rocksdb::DB& database_;
  LiveTables& tables_;
  uint64_t batch_bytes_;
  rocksdb::Options options_;  // As the database was opened.
  std::atomic<bool> is_started_ = false;
  std::atomic<bool> is_stopped_ = false;
  std::atomic<bool> should_minimize_level0_ = false;
  std::atomic<uint64_t> read_count_ = 0;

  // Of the thread that writes batches.
  Instant previous_batch_time_;
  // RocksDB's count of failed compactions: as last read, and as of the last successful ingestion.
  uint64_t observed_error_count_ = 0;
  uint64_t tolerated_error_count_ = 0;

  // Of the thread that calls run_step(), once start() has succeeded.
  int level0_trigger_ = kMaxLevel0Trigger;
  bool is_compressing_ = false;
  std::map<std::string, uint64_t> cleared_bytes_by_name_;
};

}  // namespace cirrus::rocksdb_engine
