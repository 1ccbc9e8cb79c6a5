#pragma once

#include <cstdint>
#include <limits>
#include <optional>

#include "base/bytes.h"
#include "protocol/identifiers.h"

namespace cirrus::storage {

// The version of a value that was loaded from the engine. It precedes every readable version.
inline constexpr Version kBaseVersion = 0;
inline constexpr Version kNever = std::numeric_limits<Version>::max();

using OptionalValue = std::optional<BytesView>;

// A key's value from `version` until the next revision. The bytes follow it in one allocation.
struct Revision {
  Revision* older = nullptr;
  Version version = kBaseVersion;
  uint32_t value_size = 0;
  bool is_present = false;

  BytesView get_bytes() const { return {reinterpret_cast<const char*>(this + 1), value_size}; }
  OptionalValue get_value() const { return is_present ? OptionalValue(get_bytes()) : std::nullopt; }
};

// One key in memory. The key's bytes follow it in one allocation.
struct Row {
  // In descending version order. Before the last one, only the engine knows the value.
  Revision* newest = nullptr;
  // From this version on, no key exists between this row and the next row in memory.
  Version gap_empty_since = kNever;
  // The number of the last engine batch that included the row.
  uint32_t batch_number = 0;
  uint16_t key_size = 0;
  // Reads raise it and the eviction sweep lowers it.
  uint8_t use_count = 0;

  BytesView get_key() const { return {reinterpret_cast<const char*>(this + 1), key_size}; }

  // Returns null if the value at `version` is not in memory.
  Revision* find_revision(Version version) const {
    Revision* revision = newest;
    while (revision != nullptr && revision->version > version) revision = revision->older;
    return revision;
  }

  bool is_known_absent() const { return newest != nullptr && !newest->is_present; }

  void record_use() {
    constexpr uint8_t kMaxUseCount = 3;
    if (use_count < kMaxUseCount) ++use_count;
  }
};

}  // namespace cirrus::storage
