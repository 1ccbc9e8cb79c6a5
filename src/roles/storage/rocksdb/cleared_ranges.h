#pragma once

// RocksDB has no interface that lists the range tombstones of a table, so each table records its
// widest ones in a property.

#include <rocksdb/db.h>
#include <rocksdb/table_properties.h>

#include <memory>

namespace cirrus::rocksdb_engine {

// The options of every table writer must have this collector.
std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> make_cleared_range_collectors();

// Estimates the file bytes of `database` that lie in the range tombstones of `table`.
uint64_t estimate_cleared_bytes(rocksdb::DB& database, const rocksdb::TableProperties& table);

}  // namespace cirrus::rocksdb_engine
