#include "base/range_coarsener.h"

#include "base/probe.h"
#include "base/range_union.h"

namespace cirrus {
namespace {

// The gap before the range at `index`.
struct Gap {
  size_t common_prefix_bytes = 0;
  // Bit-reversed, so that the gaps that remain among equal ones are spread evenly.
  uint32_t reversed_index = 0;

  friend auto operator<=>(const Gap&, const Gap&) = default;
};

// Returns, for each of the sorted and disjoint `ranges`, whether to join it with its predecessor.
std::vector<bool> choose_closed_gaps(const std::vector<KeyRangeView>& ranges, size_t max_count) {
  std::vector<bool> is_closed(ranges.size());
  if (ranges.size() <= max_count) return is_closed;
  CIRRUS_PROBE("a commit's conflict ranges are coarsened");
  std::vector<Gap> gaps;
  for (uint32_t index = 1; index < ranges.size(); ++index) {
    const BytesView end = ranges[index - 1].end;
    const size_t prefix_bytes = std::ranges::mismatch(end, ranges[index].begin).in1 - end.begin();
    gaps.push_back({prefix_bytes, __builtin_bitreverse32(index)});
  }
  const auto first_closed = gaps.begin() + max_count - 1;
  std::ranges::nth_element(gaps, first_closed);
  for (auto gap = first_closed; gap != gaps.end(); ++gap) {
    is_closed[__builtin_bitreverse32(gap->reversed_index)] = true;
  }
  return is_closed;
}

}  // namespace

void RangeCoarsener::add_range(KeyRangeView range) {
  if (range.begin < range.end) ranges_.push_back(range);
  if (ranges_.size() >= 2 * max_count_) coarsen_ranges();
}

KeyRangeList RangeCoarsener::take_ranges() {
  coarsen_ranges();
  return std::exchange(ranges_, {});
}

void RangeCoarsener::coarsen_ranges() {
  const KeyRangeList original = std::exchange(ranges_, {});
  std::vector<KeyRangeView> ranges;
  for (const KeyRangeView& range : original) ranges.push_back(range);
  ranges = merge_ranges(std::move(ranges));
  const std::vector<bool> is_closed = choose_closed_gaps(ranges, max_count_);
  for (size_t index = 0; index < ranges.size();) {
    KeyRangeView joined = ranges[index++];
    while (index < ranges.size() && is_closed[index]) joined.end = ranges[index++].end;
    ranges_.push_back(joined);
  }
}

}  // namespace cirrus
