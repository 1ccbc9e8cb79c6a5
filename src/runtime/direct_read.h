#pragma once

#include <memory>

#include "base/bytes.h"

namespace cirrus {

class FileDescriptor;

// A read that bypasses the page cache.
struct DirectRead {
  std::weak_ptr<const FileDescriptor> file;  // Opened with O_DIRECT.
  size_t alignment = 0;                      // Of `offset`, `size` and the memory.
  uint64_t offset = 0;
  size_t size = 0;

  // The result lies in `buffer`. It is short at the end of the file, and empty after any failure.
  BytesView bytes;
  std::unique_ptr<char[]> buffer;
};

}  // namespace cirrus
