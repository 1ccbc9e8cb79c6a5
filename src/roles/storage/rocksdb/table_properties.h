#pragma once

#include <absl/functional/function_ref.h>
#include <rocksdb/slice.h>

#include "base/bytes.h"

namespace cirrus::rocksdb_engine {

// Fills `buffer` from `offset`, and returns the bytes read.
using TableRead = absl::FunctionRef<rocksdb::Slice(uint64_t offset, size_t size, char* buffer)>;

// RocksDB 7.8 parses a table's properties block before it verifies the block's checksum, and some
// damage then fails an assertion. An environment therefore calls this when it opens a table. Any
// other damage, and any failed read, is left for RocksDB to report.
bool has_damaged_properties(uint64_t file_bytes, TableRead read);

}  // namespace cirrus::rocksdb_engine
