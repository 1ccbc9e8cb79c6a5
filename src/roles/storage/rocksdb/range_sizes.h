#pragma once

#include <rocksdb/db.h>

#include <vector>

#include "base/key_range.h"

namespace cirrus::rocksdb_engine {

// The file bytes of [begin, end), to the nearest block. Rows that await compaction count too.
uint64_t get_file_bytes(rocksdb::DB& database, BytesView begin, BytesView end);

// Bisects the files' indexes for existing keys that divide `range` into parts of equal file bytes.
std::vector<Bytes> find_split_keys_by_bisection(rocksdb::DB& database, const KeyRange& range,
                                                size_t part_count);

}  // namespace cirrus::rocksdb_engine
