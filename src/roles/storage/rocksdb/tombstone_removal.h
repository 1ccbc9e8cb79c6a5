#pragma once

#include <rocksdb/db.h>

#include "roles/storage/rocksdb/ingestion_environment.h"
#include "roles/storage/rocksdb/reader/live_tables.h"
#include "roles/storage/rocksdb/tombstone_mask.h"

namespace cirrus::rocksdb_engine {

// Removes the range tombstones that `mask` hides from `database`, in bounded memory. First it
// writes the current value of each key that has an entry under one, which makes them redundant.
// Then it compacts each masked table, whose output lacks them.
//
// No step changes a row of the unmasked database, so a crash may interrupt it. After an error, the
// caller must close `database`. Blocking.
// Requires: the selection of `mask` is frozen, and no compaction or other write runs.
Status remove_masked_tombstones(rocksdb::DB& database, IngestionEnvironment& environment,
                                LiveTables& tables, const TombstoneMask& mask);

}  // namespace cirrus::rocksdb_engine
