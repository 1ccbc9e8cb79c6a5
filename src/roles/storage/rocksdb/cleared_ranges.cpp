#include "roles/storage/rocksdb/cleared_ranges.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <vector>

namespace cirrus::rocksdb_engine {

// It measures the widest ranges, whose bounds have the shortest common prefix. Each other range
// counts as their median.
uint64_t estimate_cleared_bytes(const TableSet& tables, const Table& table) {
  constexpr size_t kMaxMeasuredRangeCount = 64;
  const SpanMap& tombstones = table.get_range_tombstones();
  if (tombstones.empty()) return 0;
  std::vector<const KeyRange*> ranges;
  for (const Span* span = tombstones.find_first_from({}); span != nullptr;
       span = tombstones.find_first_from(span->range.end)) {
    ranges.push_back(&span->range);
  }
  std::ranges::stable_sort(ranges, {}, [](const KeyRange* range) {
    return std::ranges::mismatch(range->begin, range->end).in1 - range->begin.begin();
  });
  std::vector<uint64_t> sizes;
  for (const KeyRange* range : ranges | std::views::take(kMaxMeasuredRangeCount)) {
    sizes.push_back(tables.count_file_bytes(range->begin, range->end));
  }
  std::ranges::sort(sizes);
  return std::reduce(sizes.begin(), sizes.end()) +
         (ranges.size() - sizes.size()) * sizes[sizes.size() / 2];
}

}  // namespace cirrus::rocksdb_engine
