#pragma once

#include <rocksdb/file_system.h>

#include "runtime/real/file_descriptor.h"

namespace cirrus::rocksdb_engine {

// Describes errno.
rocksdb::IOStatus make_io_error(const std::string& path);

// A read with an I/O timeout never waits for the disk. It is served from the current MissedBlocks
// or the page cache; otherwise it adds a request to the former, and fails with TimedOut.
std::unique_ptr<rocksdb::FSRandomAccessFile> make_cached_input(FileDescriptor descriptor,
                                                               std::string path);

// Reads the disk, needs no alignment, and leaves the page cache as it is.
std::unique_ptr<rocksdb::FSRandomAccessFile> make_direct_input(FileDescriptor descriptor,
                                                               std::string path);

}  // namespace cirrus::rocksdb_engine
