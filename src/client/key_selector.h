#pragma once

#include <cstdint>
#include <utility>

#include "base/bytes.h"

namespace cirrus {

// Selects the last key below `key` (at or below it if `or_equal`), then moves `offset` keys
// forward. A selector that runs off the key space yields "" or "\xff".
struct KeySelector {
  Bytes key;
  bool or_equal = false;
  int32_t offset = 1;

  static KeySelector last_less_than(Bytes key) { return {std::move(key), false, 0}; }
  static KeySelector last_less_or_equal(Bytes key) { return {std::move(key), true, 0}; }
  static KeySelector first_greater_than(Bytes key) { return {std::move(key), true, 1}; }
  static KeySelector first_greater_or_equal(Bytes key) { return {std::move(key), false, 1}; }
};

}  // namespace cirrus
