#pragma once

#include <rocksdb/slice.h>
#include <rocksdb/status.h>

#include "base/bytes.h"
#include "base/error.h"

namespace cirrus::rocksdb_engine {

inline rocksdb::Slice to_slice(BytesView bytes) { return {bytes.data(), bytes.size()}; }
inline BytesView to_view(const rocksdb::Slice& slice) { return {slice.data(), slice.size()}; }

// Omits checksum values. They depend on RocksDB's random session ids, so a trace would not replay.
inline std::string describe_status(const rocksdb::Status& status) {
  std::string text = status.ToString();
  const size_t begin = text.find(": stored = ");
  if (begin != std::string::npos) text.erase(begin, text.find(", type", begin) - begin);
  return text;
}

// Damage also shows as a missing file, or as an unknown format or argument read from a file.
inline Status to_status(const rocksdb::Status& status) {
  if (status.ok()) return {};
  if (status.IsIncomplete() || status.IsTimedOut()) return Error{ErrorCode::would_block, {}};
  ErrorCode code = ErrorCode::data_corrupt;
  if (status.IsIOError() && !status.IsPathNotFound()) {
    code = status.IsNoSpace() ? ErrorCode::disk_full : ErrorCode::io_error;
  }
  return make_error(code, "RocksDB: {}", describe_status(status));
}

}  // namespace cirrus::rocksdb_engine
