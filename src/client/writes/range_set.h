#pragma once

#include <optional>

#include "base/packed_list.h"
#include "client/writes/persistent_map.h"

namespace cirrus::client {

// A set of keys, as disjoint ranges that do not touch. A copy takes constant time.
class RangeSet {
  // Maps each range's end key to its begin key.
  using Ranges = PersistentMap<Bytes>;

 public:
  void insert(BytesView begin, BytesView end);
  void erase(BytesView begin, BytesView end);

  // Returns the first range that ends after `key`. The views are valid until the next change.
  std::optional<KeyRangeView> find_next(BytesView key) const;

  // Returns the range that contains the keys just below `key`.
  std::optional<KeyRangeView> find_before(BytesView key) const;

  bool is_empty() const { return ranges_.is_empty(); }
  bool contains(BytesView key) const;
  bool intersects(BytesView begin, BytesView end) const;
  KeyRangeList to_list() const;

 private:
  Ranges ranges_;
};

// Returns the same keys as sorted ranges that do not touch.
KeyRangeList merge_ranges(const KeyRangeList& ranges);

}  // namespace cirrus::client
