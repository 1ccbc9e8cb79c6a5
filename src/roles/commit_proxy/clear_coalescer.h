#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "base/packed_list.h"

namespace cirrus::commit_proxy {

// Removes from each range clear of a transaction what a later one clears again. The result of the
// transaction stays the same, and the clears become disjoint, so they cross each shard boundary at
// most once. There are at most twice as many parts as clears.
class ClearCoalescer {
 public:
  // Call it for each clear, from the last to the first. The keys must outlive the object.
  void add_earlier_clear(KeyRangeView clear);

  // Then call this for each clear, from the first to the last. Returns its parts in key order.
  std::vector<KeyRangeView> take_next_parts();

 private:
  absl::btree_map<BytesView, BytesView> cleared_begins_;  // The union of the clears, by end key.
  std::vector<KeyRangeView> parts_;
  std::vector<uint32_t> first_part_indexes_;  // Of each added clear.
};

}  // namespace cirrus::commit_proxy
