#pragma once

// Checked files that hold one struct of base/fields.h.

#include "base/format_1_decoder.h"
#include "runtime/checked_file.h"

namespace cirrus {

template <typename Record>
Status write_record_file(FileSystem& file_system, const std::string& path, const Record& record) {
  return write_checked_file(file_system, path, serialize(record));
}

// Reads any supported disk format. Fails like read_checked_file(); an intact file that does not
// decode is unsupported_format, so that no caller replaces it as damaged.
template <typename Record>
Result<Record> read_record_file(FileSystem& file_system, const std::string& path) {
  uint32_t format_version = 0;
  const Result<Bytes> payload = read_checked_file(file_system, path, &format_version);
  CIRRUS_RETURN_IF_ERROR(payload);
  auto* decode = &deserialize<Record>;
  if constexpr (kFormat1FieldCount<Record> > 0) {
    if (format_version == 1) decode = &deserialize_format_1<Record>;
  }
  Result<Record> record = decode(*payload);
  if (record.is_ok()) return record;
  return make_error(ErrorCode::unsupported_format,
                    "file {}/{} is intact, but another version of cirruskv wrote it",
                    file_system.get_root_path(), path);
}

// Writes `record` unless the file already holds it in the current disk format.
template <typename Record>
Status update_record_file(FileSystem& file_system, const std::string& path, const Record& record) {
  uint32_t format_version = 0;
  const Result<Bytes> stored = read_checked_file(file_system, path, &format_version);
  const Bytes payload = serialize(record);
  if (stored.is_ok() && format_version == kDiskFormatVersion && *stored == payload) return {};
  return write_checked_file(file_system, path, payload);
}

}  // namespace cirrus
