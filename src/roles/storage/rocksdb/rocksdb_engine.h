#pragma once

#include "roles/storage/persistence/engine.h"

namespace rocksdb {
class Env;
}

namespace cirrus {

// The production EngineOpener. RocksDB opens its files itself, below the file system's root path.
Result<std::shared_ptr<Engine>> open_rocksdb_engine(FileSystem& file_system,
                                                    const EngineOptions& options);

// Takes files, time and background threads from `environment`. Its memory_only reads use the block
// cache alone, not the page cache, and it ignores set_write_rate().
Result<std::shared_ptr<Engine>> open_rocksdb_engine_in(std::shared_ptr<rocksdb::Env> environment,
                                                       FileSystem& file_system,
                                                       const EngineOptions& options);

}  // namespace cirrus
