#pragma once

#include <rocksdb/options.h>

#include <string>

#include "roles/storage/rocksdb/reader/table_set.h"

namespace cirrus::rocksdb_engine {

struct BatchFile {
  bool has_entries = false;
  uint64_t byte_count = 0;
};

// Removes `path` if it exists. After a crash it may be a second link to a live table, which opening
// it for writing would truncate.
Status remove_staged_table(rocksdb::Env& environment, const std::string& path);

// Writes `batch` as a synced table file for ingestion above `tables`, whose rows must not change
// meanwhile. Each batch needs another `seed`. Fails with invalid_argument unless the batch is in
// the order of Engine::write().
Result<BatchFile> write_batch_file(const TableSet& tables, uint64_t seed,
                                   const rocksdb::Options& options, MutationSpan batch,
                                   const std::string& path);

}  // namespace cirrus::rocksdb_engine
