#pragma once

// System calls on files that the file system and the storage engines share.

#include <memory>

#include "base/bytes.h"
#include "base/error.h"
#include "runtime/real/file_descriptor.h"

namespace cirrus {

Error make_file_error(std::string_view operation, const std::string& path,
                      int error_number = errno);

// Recent kernels start to read the pages that a read with RWF_NOWAIT misses, so a direct read would
// transfer them twice. cachestat() starts no I/O. Where it is unavailable, this returns false.
bool has_uncached_page(const FileDescriptor& file, uint64_t offset, size_t size);

// The shares of RLIMIT_NOFILE. The kernel assigns the lowest free descriptor.
//
// | Descriptors | Use |
// | The lowest 3/4 | Connections, of which clients leave 1/8 of the limit to nodes |
// | The next 1/8 | Tables that stay open |
// | The top 1/8 | Other files, once connections have taken their share |
size_t compute_max_client_connections(size_t descriptor_limit);

// Returns whether a table may keep `file` open, and may change its number for that. Any further
// table opens its file for each read, so no size takes the descriptors that connections need.
bool try_keep_open(FileDescriptor& file);

FileDescriptor open_for_reading(const std::string& path);

// Returns null if the file system refuses O_DIRECT, or unless try_keep_open() succeeds.
std::shared_ptr<const FileDescriptor> try_open_directly(const std::string& path);

size_t find_direct_alignment(const FileDescriptor& file);

// Releasing a large file at once blocks the syncs of logs on the same disk, for 70 ms at a time on
// a file system that discards freed blocks. The pauses leave most of the time to other requests,
// however slow the disk's discards are. A file that a checkpoint still links stays intact.
void release_blocks_gradually(const FileDescriptor& file);

// Likewise shrinks a file of `size` bytes, if that is above `new_size`. A failure sets errno.
bool truncate_gradually(const FileDescriptor& file, off_t size, off_t new_size);

}  // namespace cirrus
