#pragma once

// RocksDB 7.8's merging iterator drops the error of a block that it fails to load next to a range
// tombstone, and goes on without that file's rows (fixed in 8.7). The result would be missing or
// stale rows. So scans watch RocksDB's statistics, where such a failure is a block cache miss that
// no insertion follows.

#include <rocksdb/db.h>
#include <rocksdb/statistics.h>

#include <memory>

#include "roles/storage/persistence/engine.h"

namespace cirrus::rocksdb_engine {

// The database's options must have these statistics.
std::shared_ptr<rocksdb::Statistics> make_block_load_statistics();

// Implements Engine::scan_part(). `options` are those for `mode`; their
// `max_skippable_internal_keys` ends a blocking scan early, and fails a memory_only one.
Result<KeyRange> scan_rows(rocksdb::DB& database, rocksdb::ReadOptions options, KeyRangeView range,
                           bool is_reverse, ReadMode mode, RowVisitor visit);

}  // namespace cirrus::rocksdb_engine
