#pragma once

#include "base/packed_list.h"

namespace cirrus {

// Covers any number of ranges with at most `max_count` sorted, disjoint ones. If their union needs
// more, it closes the gaps whose bounds have the longest common prefix. Keys in unrelated subspaces
// therefore stay outside. The time of one call depends on `max_count` only.
class RangeCoarsener {
 public:
  explicit RangeCoarsener(size_t max_count) : max_count_(max_count) {}

  void add_range(KeyRangeView range);
  KeyRangeList take_ranges();

 private:
  void coarsen_ranges();

  size_t max_count_;
  KeyRangeList ranges_;
};

}  // namespace cirrus
