#pragma once

#include <string>

#include "runtime/file_system.h"

namespace cirrus::rocksdb_engine {

// A power loss may garble the last, unsynced record of the MANIFEST, and RocksDB then refuses the
// whole database. This truncates the file at its first invalid record. Each prefix describes a
// state that the database once had; if that state's tables are gone, opening it still fails.
Status truncate_torn_manifest(FileSystem& file_system, const std::string& directory);

}  // namespace cirrus::rocksdb_engine
