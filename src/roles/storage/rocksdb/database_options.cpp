#include "roles/storage/rocksdb/database_options.h"

#include <rocksdb/env.h>
#include <rocksdb/listener.h>
#include <rocksdb/table.h>

#include <algorithm>

#include "roles/storage/rocksdb/block_size_policy.h"
#include "roles/storage/rocksdb/compaction_policy.h"
#include "roles/storage/rocksdb/conversions.h"
#include "roles/storage/rocksdb/merge_operator.h"
#include "roles/storage/rocksdb/reader/table.h"
#include "roles/storage/rocksdb/write_pacer.h"

namespace cirrus::rocksdb_engine {
namespace {

constexpr size_t kMinBatchBytes = 4 * kKibibyte;
constexpr size_t kMinTableFileBytes = 16 * kKibibyte;

// Errors reach the caller as statuses, and the data directory gets no unbounded text file.
class DiscardingLogger final : public rocksdb::Logger {
 public:
  DiscardingLogger() : Logger(rocksdb::InfoLogLevel::HEADER_LEVEL) {}

  using Logger::Logv;
  void Logv(const char* /*format*/, va_list /*arguments*/) override {}
};

// RocksDB repeats a compaction whose error is cleared, a second later. Any other error stops the
// database for good. RocksDB reports a failed MANIFEST write here before it deletes any file.
class BackgroundErrorPolicy final : public rocksdb::EventListener {
 public:
  explicit BackgroundErrorPolicy(ObsoleteFiles& obsolete_files) : obsolete_files_(obsolete_files) {}

  void OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* error) override {
    if (reason == rocksdb::BackgroundErrorReason::kCompaction && is_table_out_of_space(*error)) {
      *error = rocksdb::Status::OK();
    } else {
      obsolete_files_.forbid_deletion();
    }
  }

  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status /*error*/,
                            bool* should_recover) override {
    *should_recover = false;
  }

 private:
  ObsoleteFiles& obsolete_files_;
};

// The reader in reader/ depends on these choices. An index is partitioned, so that its memory need
// not grow with the data.
rocksdb::BlockBasedTableOptions make_table_format() {
  rocksdb::BlockBasedTableOptions table;
  table.format_version = 5;
  table.block_size = kDataBlockBytes;
  table.flush_block_policy_factory = make_block_size_policies();
  table.block_restart_interval = 4;
  table.checksum = rocksdb::kXXH3;
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.index_block_restart_interval = 16;
  table.no_block_cache = true;
  return table;
}

}  // namespace

rocksdb::Options make_batch_file_options(rocksdb::Env& environment) {
  rocksdb::Options files;
  files.env = &environment;
  files.db_host_id.clear();
  files.allow_fallocate = false;
  files.compression = rocksdb::kNoCompression;
  // Buffers of this size stay in the CPU's cache.
  files.writable_file_max_buffer_size = 256 * kKibibyte;
  files.compaction_readahead_size = 256 * kKibibyte;
  // Writeback in small steps keeps a log's syncs on the same disk short.
  files.bytes_per_sync = 256 * kKibibyte;
  files.table_factory.reset(rocksdb::NewBlockBasedTableFactory(make_table_format()));
  files.table_properties_collector_factories = {make_key_filter_collectors(files.num_levels - 1)};
  return files;
}

size_t get_batch_bytes(const EngineOptions& options) {
  return std::max(options.write_buffer_bytes, kMinBatchBytes);
}

rocksdb::Options make_database_options(ObsoleteFiles& obsolete_files, const EngineOptions& options,
                                       bool has_plain_values) {
  rocksdb::Options database = make_batch_file_options(obsolete_files.get_environment());
  database.create_if_missing = options.create_if_missing;
  enable_merges(database, has_plain_values);
  database.info_log = std::make_shared<DiscardingLogger>();
  database.stats_dump_period_sec = 0;
  database.stats_persist_period_sec = 0;
  database.max_manifest_file_size = 16 * kMebibyte;

  // RocksDB opens tables only to compact them, and keeps the filters of an open one in memory.
  database.max_open_files = 20;
  database.table_cache_numshardbits = 0;
  // Further threads would race on a simulated disk.
  database.max_file_opening_threads = 1;

  // A failed write ends the process, so RocksDB must not retry it.
  database.max_bgerror_resume_count = 0;
  database.listeners.push_back(std::make_shared<BackgroundErrorPolicy>(obsolete_files));

  // CompactionControl starts compaction, adapts its trigger, compression and rate limit, and
  // throttles writes.
  database.disable_auto_compactions = true;
  database.level0_file_num_compaction_trigger = kMaxLevel0Trigger;
  database.level0_slowdown_writes_trigger = 4 * kMaxLevel0Trigger;
  database.level0_stop_writes_trigger = 4 * kMaxLevel0Trigger;

  const size_t batch_bytes = get_batch_bytes(options);
  // Every batch spans the whole key space, so a compaction of level 0 rewrites the whole base
  // level. A small base level bounds that work, and the space that it needs.
  database.level_compaction_dynamic_level_bytes = true;
  database.max_bytes_for_level_base = kBaseLevelBatchCount * batch_bytes;
  database.target_file_size_base = std::max(batch_bytes / 4, kMinTableFileBytes);
  database.max_compaction_bytes = database.max_bytes_for_level_base;
  database.max_background_jobs = 3;
  database.rate_limiter = std::make_shared<WritePacer>();
  database.rate_limiter->SetBytesPerSecond(choose_compaction_rate({}, batch_bytes, 0));
  database.ttl = 0;
  return database;
}

}  // namespace cirrus::rocksdb_engine
