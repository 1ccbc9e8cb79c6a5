#pragma once

#include <rocksdb/env.h>

#include <memory>

#include "runtime/io_call_timer.h"

namespace cirrus::rocksdb_engine {

// The operating system's environment, with these changes:
// - A table read with an I/O timeout never waits, so the event loop may use it; see table_input.h.
// - A rename first syncs its directory. RocksDB renames CURRENT to name a new MANIFEST without
//   making that file's directory entry durable.
// - An unreadable sector of a table is damage, so that the copy is replaced.
// - A table with a damaged properties block does not open; see has_damaged_properties().
// - Table files leave part of the disk free; see FreeSpaceGuard.
// - A deleted table releases its blocks in small steps, unless the deletion has high priority.
// - A direct read needs no alignment, and works on every file system.
// - `timer` times each call that waits for the disk to read, create, write or sync a file.
std::unique_ptr<rocksdb::Env> make_posix_environment(IoCallTimer& timer);

}  // namespace cirrus::rocksdb_engine
