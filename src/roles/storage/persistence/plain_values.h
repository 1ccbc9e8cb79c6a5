#pragma once

// Disk formats 1 and 2 store plain values, and later ones StoredValues. The tables of RocksDB
// do not show which they hold, so a file in the engine's directory does. Both functions block.

#include "protocol/disk_format_2.h"
#include "runtime/file_system.h"

namespace cirrus::storage {

// Durably creates or removes that file in each log and RocksDB directory at or below `directory`.
// Requires: with `is_plain`, only releases of disk format 1 or 2 have written them.
Status mark_plain_values(FileSystem& file_system, const std::string& directory,
                         bool is_plain = true);

Result<bool> has_plain_values(FileSystem& file_system, const std::string& engine_directory);

}  // namespace cirrus::storage
