#pragma once

#include <vector>

#include "roles/storage/rocksdb/reader/table.h"

namespace cirrus::rocksdb_engine {

using TombstoneVisitor = absl::FunctionRef<Status(std::vector<Span>)>;

// Passes all entries of the range-deletion block `handle` to `visit`, in parts of bounded size. It
// verifies the whole block before the first call. Blocking.
Status stream_range_tombstones(const BlockFile& file, BlockHandle handle, TombstoneVisitor visit);

}  // namespace cirrus::rocksdb_engine
