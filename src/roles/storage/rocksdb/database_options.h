#pragma once

#include <rocksdb/options.h>

#include "roles/storage/persistence/engine.h"
#include "roles/storage/rocksdb/obsolete_files.h"

namespace cirrus::rocksdb_engine {

// journal/rocksdb-write-path.md has the measurements behind these settings.
rocksdb::Options make_database_options(ObsoleteFiles& obsolete_files, const EngineOptions& options,
                                       bool has_plain_values);

// The options for writing a batch as a level-0 file.
rocksdb::Options make_batch_file_options(rocksdb::Env& environment);

size_t get_batch_bytes(const EngineOptions& options);

}  // namespace cirrus::rocksdb_engine
