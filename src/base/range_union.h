#pragma once

#include <algorithm>
#include <vector>

#include "base/packed_list.h"

namespace cirrus {

// Returns the union of `ranges` as sorted ranges that neither overlap nor touch.
inline std::vector<KeyRangeView> merge_ranges(std::vector<KeyRangeView> ranges) {
  // The input often begins with an earlier result.
  const auto unsorted = std::ranges::is_sorted_until(ranges, {}, &KeyRangeView::begin);
  std::ranges::sort(unsorted, ranges.end(), {}, &KeyRangeView::begin);
  std::ranges::inplace_merge(ranges, unsorted, {}, &KeyRangeView::begin);
  size_t merged_count = 0;
  for (const KeyRangeView range : ranges) {
    if (merged_count == 0 || ranges[merged_count - 1].end < range.begin) {
      ranges[merged_count++] = range;
    } else {
      ranges[merged_count - 1].end = std::max(ranges[merged_count - 1].end, range.end);
    }
  }
  ranges.resize(merged_count);
  return ranges;
}

}  // namespace cirrus
