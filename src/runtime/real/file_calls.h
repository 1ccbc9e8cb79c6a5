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

// Whether a table may keep `file` open: fewer than half of the process's descriptors were in use at
// its opening. Any further table opens its file for each read, so no size exhausts the descriptors.
bool may_keep_open(const FileDescriptor& file);

FileDescriptor open_for_reading(const std::string& path);

// Returns null if the file system refuses O_DIRECT, or unless may_keep_open() holds.
std::shared_ptr<const FileDescriptor> try_open_directly(const std::string& path);

size_t find_direct_alignment(const FileDescriptor& file);

// Releasing a large file at once blocks the syncs of logs on the same disk, for 70 ms at a time on
// a file system that discards freed blocks. The pauses leave most of the time to other requests,
// however slow the disk's discards are. A file that a checkpoint still links stays intact.
void release_blocks_gradually(const FileDescriptor& file);

// Likewise shrinks a file of `size` bytes, if that is above `new_size`. A failure sets errno.
bool truncate_gradually(const FileDescriptor& file, off_t size, off_t new_size);

}  // namespace cirrus
