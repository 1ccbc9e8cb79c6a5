#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "roles/storage/rocksdb/reader/table_set.h"

namespace cirrus::rocksdb_engine {

struct ReaderOptions {
  // Indexes and filters may take kMaxIndexCacheFactor times more.
  size_t data_cache_bytes = 0;
  size_t opening_thread_count = 1;
  bool has_nonblocking_reads = false;  // See BlockFile::Context.
  bool has_plain_values = false;       // See merge_operator.h.
  // Omits the tables that are missing or do not open. Requires: the database never changes.
  bool may_omit_tables = false;
};

// Follows the tables of a database, and divides the memory among their indexes and filters. RocksDB
// writes and compacts the tables, but serves no read. Thread-safe.
class LiveTables {
 public:
  LiveTables(rocksdb::DB& database, const ReaderOptions& options);

  // Blocking. Reads see an ingestion only after this call. A compaction changes no row, so they may
  // go on with its input for as long as those files exist.
  Status refresh();

  // Never blocks. Keep the result only for one read.
  std::shared_ptr<const TableSet> get_current() const;

  // Takes a slash and a file name. Returns null unless a read can still reach the table.
  std::shared_ptr<const Table> find_table(const std::string& name) const;

  // Implements Engine::get_index_cache_bytes().
  size_t get_index_cache_bytes() const { return index_cache_bytes_; }

  // One range for each omitted table, which contains its keys.
  const std::vector<KeyRange>& get_omitted_ranges() const { return omitted_ranges_; }

 private:
  Result<TableSet> open_tables();
  void omit_table(const Table& table, TableSet& tables);
  Status load_filters(TableSet& tables, size_t max_bytes) const;

  rocksdb::DB& database_;
  ReaderOptions options_;
  BlockFile::Context context_;
  size_t max_index_cache_bytes_ = kMaxIndexCacheFactor * options_.data_cache_bytes;
  std::atomic<size_t> index_cache_bytes_ = 0;

  mutable std::mutex refresh_mutex_;
  uint64_t version_number_ = 0;  // RocksDB raises it with each change of the tables.
  std::map<std::string, std::weak_ptr<const Table>> tables_by_name_;
  std::vector<KeyRange> omitted_ranges_;

  mutable std::mutex current_mutex_;
  std::shared_ptr<const TableSet> current_ = std::make_shared<TableSet>();
};

}  // namespace cirrus::rocksdb_engine
