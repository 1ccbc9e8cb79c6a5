#pragma once

#include <rocksdb/options.h>

#include "roles/storage/engine.h"

namespace cirrus::rocksdb_engine {

// journal/rocksdb-write-path.md has the measurements behind these settings.
rocksdb::Options make_database_options(rocksdb::Env& environment, const EngineOptions& options);

}  // namespace cirrus::rocksdb_engine
