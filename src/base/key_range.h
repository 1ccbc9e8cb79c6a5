#pragma once

#include <algorithm>
#include <compare>
#include <string>

#include "base/bytes.h"
#include "base/fields.h"

namespace cirrus {

// The keys in [begin, end).
struct KeyRange {
  Bytes begin;
  Bytes end;
  CIRRUS_FIELDS((1, begin), (2, end));

  bool is_empty() const { return begin >= end; }
  bool contains(BytesView key) const { return begin <= key && key < end; }
  bool contains(const KeyRange& other) const { return begin <= other.begin && other.end <= end; }
  bool intersects(const KeyRange& other) const {
    return std::max(begin, other.begin) < std::min(end, other.end);
  }
  KeyRange intersect(const KeyRange& other) const {
    return {std::max(begin, other.begin), std::min(end, other.end)};
  }
  std::string to_string() const {
    return "[" + escape_bytes(begin) + ", " + escape_bytes(end) + ")";
  }

  friend auto operator<=>(const KeyRange&, const KeyRange&) = default;
};

// Returns the smallest key greater than `key`.
inline Bytes get_key_after(BytesView key) { return concatenate(key, BytesView("\0", 1)); }

inline KeyRange make_single_key_range(BytesView key) { return {Bytes(key), get_key_after(key)}; }

}  // namespace cirrus
