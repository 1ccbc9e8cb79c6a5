#pragma once

// Atomic operations as merge operands, each an encoded AtomicOperationList.
//
// A merge in RocksDB cannot delete its key, but compare_and_clear must. Its result is then
// kAbsentValue, which reads hide and compactions remove. A real value that begins with kAbsentValue
// is stored with that prefix once more.

#include <rocksdb/options.h>

#include <optional>

#include "base/bytes.h"

namespace cirrus::rocksdb_engine {

// Random bytes. Disk format 1 did not escape them; see value_migration.h.
inline constexpr BytesView kAbsentValue =
    "\xf1\xfd\xbd\x79\x9d\xae\xff\xeb\xcb\xed\x8f\xb5\x51\xe2\x54\x21";

// The result may point into `buffer`.
inline BytesView encode_stored_value(std::optional<BytesView> value, Bytes& buffer) {
  if (!value.has_value()) return kAbsentValue;
  if (!value->starts_with(kAbsentValue)) return *value;
  return buffer = concatenate(kAbsentValue, *value);
}

inline std::optional<BytesView> decode_stored_value(BytesView stored) {
  if (!stored.starts_with(kAbsentValue)) return stored;
  stored.remove_prefix(kAbsentValue.size());
  return stored.empty() ? std::nullopt : std::optional(stored);
}

void enable_merges(rocksdb::Options& options);

}  // namespace cirrus::rocksdb_engine
