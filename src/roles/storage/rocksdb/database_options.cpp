#include "roles/storage/rocksdb/database_options.h"

#include <rocksdb/cache.h>
#include <rocksdb/env.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>

#include <algorithm>

#include "roles/storage/rocksdb/checked_scan.h"

namespace cirrus::rocksdb_engine {
namespace {

constexpr size_t kMinBatchBytes = 4 * kKibibyte;
constexpr size_t kMinCacheShardBytes = 16 * kMebibyte;

// Errors reach the caller as statuses, and the data directory gets no unbounded text file.
class DiscardingLogger final : public rocksdb::Logger {
 public:
  DiscardingLogger() : Logger(rocksdb::InfoLogLevel::HEADER_LEVEL) {}

  using Logger::Logv;
  void Logv(const char* /*format*/, va_list /*arguments*/) override {}
};

rocksdb::BlockBasedTableOptions make_table_options(const EngineOptions& options) {
  rocksdb::BlockBasedTableOptions table;
  const int shard_bits = options.block_cache_bytes >= 8 * kMinCacheShardBytes ? 3 : 0;
  table.block_cache = rocksdb::NewLRUCache(options.block_cache_bytes, shard_bits, false, 0.5,
                                           nullptr, false, rocksdb::kDontChargeCacheMetadata);
  table.checksum = rocksdb::kXXH3;
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));

  // Indexes and filters are partitioned and cached, so memory does not grow with the data.
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = true;
  table.cache_index_and_filter_blocks = true;
  table.pin_top_level_index_and_filter = true;
  return table;
}

}  // namespace

rocksdb::Options make_database_options(rocksdb::Env& environment, const EngineOptions& options) {
  rocksdb::Options database;
  database.env = &environment;
  database.create_if_missing = options.create_if_missing;
  database.info_log = std::make_shared<DiscardingLogger>();
  database.statistics = make_block_load_statistics();
  database.db_host_id.clear();
  database.stats_dump_period_sec = 0;
  database.stats_persist_period_sec = 0;
  database.max_manifest_file_size = 16 * kMebibyte;
  database.allow_fallocate = false;

  // With every table open, a read that is limited to the block cache never opens a file. Closing
  // an iterator on the event loop must not delete one either.
  database.max_open_files = -1;
  database.max_file_opening_threads = 1;
  database.avoid_unnecessary_blocking_io = true;

  // A failed write ends the process, so RocksDB must not retry it.
  database.max_bgerror_resume_count = 0;

  // Writeback in small steps keeps a log's syncs on the same disk short.
  database.bytes_per_sync = 1 * kMebibyte;
  database.compaction_readahead_size = 1 * kMebibyte;
  database.max_background_jobs = 3;

  // Batches are ingested as files, so the memtable stays empty.
  database.write_buffer_size = 64 * kKibibyte;

  const size_t batch_bytes = std::max(options.write_buffer_bytes, kMinBatchBytes);
  database.level_compaction_dynamic_level_bytes = true;
  database.level0_file_num_compaction_trigger = 4;
  database.max_bytes_for_level_base = 16 * batch_bytes;
  database.target_file_size_base = 2 * batch_bytes;
  database.ttl = 0;
  database.compression = rocksdb::kNoCompression;
  database.bottommost_compression = rocksdb::kLZ4Compression;
  database.table_factory.reset(rocksdb::NewBlockBasedTableFactory(make_table_options(options)));
  return database;
}

}  // namespace cirrus::rocksdb_engine
