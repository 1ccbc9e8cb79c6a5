#pragma once

#include <rocksdb/file_system.h>

#include <memory>

#include "runtime/io_call_timer.h"

namespace cirrus::rocksdb_engine {

// Times the creation of files, their writes and syncs, and the reads that may wait for the disk.
std::shared_ptr<rocksdb::FileSystem> make_timed_file_system(
    const std::shared_ptr<rocksdb::FileSystem>& target, IoCallTimer& timer);

}  // namespace cirrus::rocksdb_engine
