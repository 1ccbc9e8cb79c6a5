#pragma once

// Atomic operations as merge operands, each an encoded AtomicOperationList.
//
// A merge in RocksDB cannot delete its key, but compare_and_clear must. Its result is then
// kAbsentValue, which reads hide and compactions remove. A real value that begins with kAbsentValue
// is stored with that prefix once more.
//
// So is one that begins with kDeadlineMarker. An entry that itself begins with that marker is then
// a plain value of disk format 1 or 2 if the engine has kPlainValuesFileName, and otherwise a
// StoredValue of release 0.4.0.

#include <rocksdb/options.h>

#include <optional>

#include "protocol/stored_value.h"

namespace cirrus::rocksdb_engine {

// Random bytes. Disk format 1 did not escape them; see value_migration.h.
inline constexpr BytesView kAbsentValue =
    "\xf1\xfd\xbd\x79\x9d\xae\xff\xeb\xcb\xed\x8f\xb5\x51\xe2\x54\x21";

// The result may point into `buffer`.
inline BytesView encode_stored_value(std::optional<BytesView> value, Bytes& buffer) {
  if (!value.has_value()) return kAbsentValue;
  if (!value->starts_with(kAbsentValue) && !value->starts_with(kDeadlineMarker)) return *value;
  return buffer = concatenate(kAbsentValue, *value);
}

inline std::optional<BytesView> decode_stored_value(BytesView stored) {
  if (!stored.starts_with(kAbsentValue)) return stored;
  stored.remove_prefix(kAbsentValue.size());
  return stored.empty() ? std::nullopt : std::optional(stored);
}

// Returns the StoredValue of an `entry` that is a plain value and needs a header.
inline std::optional<Bytes> add_missing_header(BytesView entry, bool has_plain_values) {
  if (!has_plain_values || !entry.starts_with(kDeadlineMarker)) return std::nullopt;
  return StoredValue{entry}.encode();
}

void enable_merges(rocksdb::Options& options, bool has_plain_values = false);

}  // namespace cirrus::rocksdb_engine
