#pragma once

#include <rocksdb/db.h>

#include "roles/storage/persistence/engine.h"

namespace cirrus::rocksdb_engine {

// Implements Engine::verify_file(). A position is a file number, and a pass takes the tables from
// the newest to the oldest, and then CURRENT with the MANIFEST.
Result<VerifiedFile> verify_file_before(rocksdb::DB& database, uint64_t position);

}  // namespace cirrus::rocksdb_engine
