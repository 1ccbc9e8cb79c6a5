#include "roles/storage/engine_batch.h"

#include <algorithm>

#include "roles/storage/row_index.h"

namespace cirrus::storage {
namespace {

std::vector<KeyRange> merge_ranges(std::vector<KeyRange> ranges) {
  std::sort(ranges.begin(), ranges.end());
  std::vector<KeyRange> merged;
  for (KeyRange& range : ranges) {
    if (merged.empty() || merged.back().end < range.begin) {
      merged.push_back(std::move(range));
    } else if (merged.back().end < range.end) {
      merged.back().end = std::move(range.end);
    }
  }
  return merged;
}

struct SortableRow {
  KeyPrefix prefix;
  const MutationView* mutation;

  friend bool operator<(const SortableRow& left, const SortableRow& right) {
    const auto order = left.prefix <=> right.prefix;
    return order != 0 ? order < 0 : left.mutation->key < right.mutation->key;
  }
};

}  // namespace

MutationList EngineBatch::to_sorted_mutations() const {
  std::vector<MutationView> mutations;
  std::vector<SortableRow> order;
  mutations.reserve(rows.size());
  order.reserve(rows.size());
  for (const MutationView& row : rows) {
    order.push_back({KeyPrefix(row.key), &mutations.emplace_back(row)});
  }
  std::sort(order.begin(), order.end());

  MutationList sorted;
  for (const KeyRange& range : merge_ranges(cleared_ranges)) {
    sorted.push_back({MutationType::clear_range, range.begin, range.end});
  }
  sorted.reserve_bytes(sorted.get_byte_size() + rows.get_byte_size());
  for (const SortableRow& row : order) sorted.push_back(*row.mutation);
  return sorted;
}

}  // namespace cirrus::storage
