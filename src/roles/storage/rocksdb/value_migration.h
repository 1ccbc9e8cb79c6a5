#pragma once

#include "roles/storage/persistence/engine.h"
#include "roles/storage/rocksdb/reader/table_set.h"

namespace cirrus::rocksdb_engine {

using BatchWriter = absl::FunctionRef<Status(MutationSpan)>;

// Tables of disk format 1 do not escape values that begin with kAbsentValue. Reads allow for that,
// but a compaction would copy such a value into a table that counts as escaped. This writes those
// rows again, which hides the unescaped entries and changes no result of a read. It reads each such
// table, until one call has succeeded. Blocking.
// Requires: `tables` is current, and no compaction or other write runs.
Status escape_format_1_values(const TableSet& tables, BatchWriter write);

}  // namespace cirrus::rocksdb_engine
