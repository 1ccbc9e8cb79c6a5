#pragma once

#include <algorithm>

#include "base/checksum.h"
#include "runtime/file_system.h"

namespace cirrus::storage {

// Identifies a file of a checkpoint without reading all of it. Such a file is never rewritten, and
// a table ends with properties that include the random id of the session that wrote it.
struct FileFingerprint {
  std::string name;
  uint64_t byte_count = 0;
  uint64_t tail_checksum = 0;
  CIRRUS_FIELDS((1, name), (2, byte_count), (3, tail_checksum));

  friend bool operator==(const FileFingerprint&, const FileFingerprint&) = default;
};

// Blocks.
inline Result<FileFingerprint> read_fingerprint(FileSystem& file_system,
                                                const std::string& directory,
                                                const std::string& name) {
  constexpr uint64_t kTailBytes = 64 * kKibibyte;
  const auto file = file_system.open_file(directory + "/" + name, OpenMode::existing);
  CIRRUS_RETURN_IF_ERROR(file);
  const Result<uint64_t> size = (*file)->get_size();
  CIRRUS_RETURN_IF_ERROR(size);
  const Result<Bytes> tail = (*file)->read(*size - std::min(*size, kTailBytes), kTailBytes);
  CIRRUS_RETURN_IF_ERROR(tail);
  return FileFingerprint{name, *size, compute_checksum(*tail)};
}

}  // namespace cirrus::storage
