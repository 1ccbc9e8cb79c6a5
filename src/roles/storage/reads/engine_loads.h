#pragma once

// The reads that fill the row table from the engine. Any thread may run them.

#include "roles/storage/persistence/disk_format.h"
#include "roles/storage/rows/row_table.h"

namespace cirrus::storage {

// When a scan ends: after `row_count` rows, or after the row that reaches `byte_count`.
struct ScanLimits {
  size_t row_count = std::numeric_limits<size_t>::max();
  size_t byte_count = std::numeric_limits<size_t>::max();

  // Deducts one row, and returns whether the scan continues.
  bool deduct_row(BytesView key, BytesView value) {
    byte_count -= std::min(byte_count, key.size() + value.size());
    return --row_count > 0 && byte_count > 0;
  }
};

struct ValueLoad {
  struct Output {
    std::optional<Bytes> value;
    Version engine_version = 0;
  };

  Result<Output> read(Engine& engine, ReadMode mode) const;

  Bytes key;
};

struct RangeLoad {
  using Output = LoadedRows;

  Result<Output> read(Engine& engine, ReadMode mode) const;

  KeyRange range;
  bool is_reverse = false;
  ScanLimits limits;
};

// Sets the output's `engine_version` to `known_version`. Without one, a batch may arrive during the
// read, so it repeats the read until the version marker is the same before and after it.
template <typename Load>
Result<typename Load::Output> run_load(Engine& engine, const Load& load, ReadMode mode,
                                       std::optional<Version> known_version) {
  const auto find_version = [&] {
    return known_version.has_value() ? Result<Version>(*known_version)
                                     : read_stored_version(engine, mode);
  };
  while (true) {
    const Result<Version> version_before = find_version();
    CIRRUS_RETURN_IF_ERROR(version_before);
    Result<typename Load::Output> output = load.read(engine, mode);
    CIRRUS_RETURN_IF_ERROR(output);
    const Result<Version> version_after = find_version();
    CIRRUS_RETURN_IF_ERROR(version_after);
    output->engine_version = *version_after;
    if (*version_before == *version_after) return output;
  }
}

}  // namespace cirrus::storage
