#pragma once

// Small files that are replaced atomically and carry a format version and a checksum.

#include <string>

#include "runtime/file_system.h"

namespace cirrus {

// The version of every structure that a node stores. docs/formats.md describes it.
inline constexpr uint32_t kDiskFormatVersion = 4;
// Engines and logs up to this format hold values without the header of protocol/stored_value.h.
inline constexpr uint32_t kLastPlainValueFormat = 2;

// Blocks until `content` is the durable content of `path`. A crash leaves the old or the new one.
Status replace_file(FileSystem& file_system, const std::string& path, BytesView content,
                    const std::string& temporary_suffix = ".tmp");

// replace_file() with a header in front of `payload`.
Status write_checked_file(FileSystem& file_system, const std::string& path, BytesView payload);

// Fails with file_not_found, data_corrupt, unsupported_format or io_error. Stores the disk format
// of the payload in `payload_format`, if that is given.
Result<Bytes> read_checked_file(FileSystem& file_system, const std::string& path,
                                uint32_t* payload_format = nullptr);

// Whether a second copy of the file may replace this result of read_checked_file().
template <typename Content>
bool is_missing_or_unreadable(const Result<Content>& content) {
  return content.has_error(ErrorCode::file_not_found) ||
         content.has_error(ErrorCode::data_corrupt) || content.has_error(ErrorCode::io_error);
}

}  // namespace cirrus
