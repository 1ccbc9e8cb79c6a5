#include "roles/storage/rocksdb/database_options.h"

#include <rocksdb/cache.h>
#include <rocksdb/env.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/table.h>

#include <algorithm>

#include "roles/storage/rocksdb/checked_scan.h"
#include "roles/storage/rocksdb/cleared_ranges.h"
#include "roles/storage/rocksdb/compaction_policy.h"
#include "roles/storage/rocksdb/conversions.h"
#include "roles/storage/rocksdb/merge_operator.h"
#include "roles/storage/rocksdb/write_pacer.h"

namespace cirrus::rocksdb_engine {
namespace {

constexpr size_t kMinBatchBytes = 4 * kKibibyte;
constexpr size_t kMinTableFileBytes = 16 * kKibibyte;
constexpr size_t kMinCacheShardBytes = 16 * kMebibyte;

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

rocksdb::BlockBasedTableOptions make_table_format() {
  rocksdb::BlockBasedTableOptions table;
  table.block_size = 8 * kKibibyte;
  table.block_restart_interval = 4;
  table.checksum = rocksdb::kXXH3;
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  return table;
}

// Below level 0, indexes and filters are partitioned and cached, so that memory does not grow with
// the data. Those of level 0 are whole and pinned, because every read consults them all.
rocksdb::BlockBasedTableOptions make_table_options(const EngineOptions& options) {
  rocksdb::BlockBasedTableOptions table = make_table_format();
  const int shard_bits = options.block_cache_bytes >= 8 * kMinCacheShardBytes ? 3 : 0;
  table.block_cache = rocksdb::NewLRUCache(options.block_cache_bytes, shard_bits, false, 0.9,
                                           nullptr, false, rocksdb::kDontChargeCacheMetadata);
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.index_block_restart_interval = 16;
  table.partition_filters = true;
  table.cache_index_and_filter_blocks = true;
  table.pin_top_level_index_and_filter = true;
  table.pin_l0_filter_and_index_blocks_in_cache = true;
  return table;
}

rocksdb::Options make_file_options(rocksdb::Env& environment) {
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
  files.table_properties_collector_factories = {make_cleared_range_collectors()};
  return files;
}

void apply_layout(rocksdb::Options& database, TableLayout layout) {
  if (layout == TableLayout::tiered) {
    database.compaction_style = rocksdb::kCompactionStyleUniversal;
    database.compaction_options_universal.max_size_amplification_percent = 25;
    database.level0_file_num_compaction_trigger = 10;
    database.num_levels = 16;
  } else if (layout == TableLayout::separate_values) {
    database.enable_blob_files = true;
    database.min_blob_size = 128;
    database.blob_file_size = 4 * database.target_file_size_base;
    database.enable_blob_garbage_collection = true;
    database.blob_garbage_collection_force_threshold = 0.3;
  }
}

}  // namespace

size_t get_batch_bytes(const EngineOptions& options) {
  return std::max(options.write_buffer_bytes, kMinBatchBytes);
}

rocksdb::Options make_batch_file_options(rocksdb::Env& environment) {
  rocksdb::Options files = make_file_options(environment);
  rocksdb::BlockBasedTableOptions table = make_table_format();
  table.no_block_cache = true;
  files.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  return files;
}

rocksdb::Options make_database_options(ObsoleteFiles& obsolete_files,
                                       const EngineOptions& options) {
  rocksdb::Options database = make_file_options(obsolete_files.get_environment());
  database.create_if_missing = options.create_if_missing;
  enable_merges(database);
  database.info_log = std::make_shared<DiscardingLogger>();
  database.statistics = make_block_load_statistics();
  database.stats_dump_period_sec = 0;
  database.stats_persist_period_sec = 0;
  database.max_manifest_file_size = 16 * kMebibyte;

  // With every table open, a read that is limited to the block cache never opens a file. Closing
  // an iterator on the event loop must not delete one either.
  database.max_open_files = -1;
  database.avoid_unnecessary_blocking_io = true;

  // A failed write ends the process, so RocksDB must not retry it.
  database.max_bgerror_resume_count = 0;
  database.listeners.push_back(std::make_shared<BackgroundErrorPolicy>(obsolete_files));

  // Batches are ingested as files, so the memtable stays empty. Its size still decides up to which
  // size a level-0 file has its index pinned.
  const size_t batch_bytes = get_batch_bytes(options);
  database.write_buffer_size = 4 * batch_bytes;

  // CompactionControl starts compaction, adapts its trigger, compression and rate limit, and
  // throttles writes.
  database.disable_auto_compactions = true;
  database.level0_file_num_compaction_trigger = kMaxLevel0Trigger;
  database.level0_slowdown_writes_trigger = 4 * kMaxLevel0Trigger;
  database.level0_stop_writes_trigger = 4 * kMaxLevel0Trigger;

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
  // The last level's filters would be most of all filters, and loading one costs as much as loading
  // the block that it may exclude.
  database.optimize_filters_for_hits = true;
  database.table_factory.reset(rocksdb::NewBlockBasedTableFactory(make_table_options(options)));
  apply_layout(database, options.layout);
  return database;
}

}  // namespace cirrus::rocksdb_engine
