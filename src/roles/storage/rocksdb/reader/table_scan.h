#pragma once

#include "roles/storage/rocksdb/reader/run_cursor.h"

namespace cirrus::rocksdb_engine {

// Implements Engine::scan_part(). Many consecutive entries without a row end a blocking scan early,
// and fail a memory_only one.
Result<KeyRange> scan_tables(const TableSet& tables, const ScanRequest& request, RowVisitor visit);

}  // namespace cirrus::rocksdb_engine
