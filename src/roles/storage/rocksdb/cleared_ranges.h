#pragma once

#include "roles/storage/rocksdb/reader/table_set.h"

namespace cirrus::rocksdb_engine {

// Estimates the file bytes of `tables` that lie in the range tombstones of `table`.
uint64_t estimate_cleared_bytes(const TableSet& tables, const Table& table);

}  // namespace cirrus::rocksdb_engine
