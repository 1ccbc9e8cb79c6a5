#pragma once

#include <optional>

#include "protocol/atomic_operation_list.h"
#include "roles/storage/rocksdb/merge_operator.h"
#include "roles/storage/rocksdb/reader/table.h"

namespace cirrus::rocksdb_engine {

// Computes a key's value from its entries, newest first.
class EntryMerger {
 public:
  explicit EntryMerger(bool has_plain_values) : has_plain_values_(has_plain_values) {}

  // Returns whether `entry` hides all older ones. Its bytes must then last while the value is used.
  bool add_entry(const TableEntry& entry) {
    CIRRUS_ASSERT(entry.type <= TableEntry::Type::operands);
    if (entry.type == TableEntry::Type::operands) operands_.insert(0, entry.bytes);
    if (entry.type == TableEntry::Type::value) {
      base_ = entry.is_escaped ? decode_stored_value(entry.bytes) : entry.bytes;
      if (std::optional<Bytes> stored = add_missing_header(entry.bytes, has_plain_values_)) {
        base_ = base_buffer_ = *std::move(stored);
      }
    }
    return entry.type != TableEntry::Type::operands;
  }

  // Ends the key. The result lasts until the next call.
  std::optional<BytesView> take_value() {
    const std::optional<BytesView> base = std::exchange(base_, std::nullopt);
    if (operands_.empty()) return base;
    AtomicOperationList operations;
    const bool is_valid = operations.append_encoded(std::exchange(operands_, {}));
    CIRRUS_ASSERT(is_valid);
    return merged_value_ = operations.apply_to(std::optional<Bytes>(base));
  }

 private:
  bool has_plain_values_;
  std::optional<BytesView> base_;
  Bytes base_buffer_;
  Bytes operands_;  // An encoded AtomicOperationList.
  std::optional<Bytes> merged_value_;
};

}  // namespace cirrus::rocksdb_engine
