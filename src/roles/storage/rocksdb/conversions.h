#pragma once

#include <rocksdb/options.h>
#include <rocksdb/slice.h>
#include <rocksdb/status.h>

#include "roles/storage/engine.h"

namespace cirrus::rocksdb_engine {

inline rocksdb::Slice to_slice(BytesView bytes) { return {bytes.data(), bytes.size()}; }
inline BytesView to_view(const rocksdb::Slice& slice) { return {slice.data(), slice.size()}; }

inline rocksdb::ReadOptions make_read_options(ReadMode mode) {
  rocksdb::ReadOptions options;
  if (mode == ReadMode::memory_only) options.read_tier = rocksdb::kBlockCacheTier;
  return options;
}

// Damage also shows as a missing file, or as an unknown format or argument read from a file.
inline Status to_status(const rocksdb::Status& status) {
  if (status.ok()) return {};
  if (status.IsIncomplete()) return Error{ErrorCode::would_block, {}};
  ErrorCode code = ErrorCode::data_corrupt;
  if (status.IsIOError() && !status.IsPathNotFound()) {
    code = status.IsNoSpace() ? ErrorCode::disk_full : ErrorCode::io_error;
  }
  return make_error(code, "RocksDB: {}", status.ToString());
}

}  // namespace cirrus::rocksdb_engine
