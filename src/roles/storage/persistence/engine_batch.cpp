#include "roles/storage/persistence/engine_batch.h"

#include <algorithm>

#include "base/range_union.h"
#include "roles/storage/rows/key_prefix.h"

namespace cirrus::storage {
namespace {

std::vector<MutationView> make_range_clears(const std::vector<KeyRange>& ranges) {
  std::vector<KeyRangeView> views;
  views.reserve(ranges.size());
  for (const KeyRange& range : ranges) views.push_back({range.begin, range.end});
  std::vector<MutationView> clears;
  for (const KeyRangeView& range : merge_ranges(std::move(views))) {
    clears.push_back({MutationType::clear_range, range.begin, range.end});
  }
  return clears;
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

void EngineBatch::add_copied_row(MutationType type, Bytes key, Bytes value) {
  rows.push_back({type, copied_bytes->emplace_back(std::move(key)),
                  copied_bytes->emplace_back(std::move(value))});
}

std::vector<MutationView> EngineBatch::to_sorted_mutations() const {
  constexpr size_t kPrefetchDistance = 16;
  std::vector<SortableRow> order;
  order.reserve(rows.size());
  for (size_t index = 0; index < rows.size(); ++index) {
    __builtin_prefetch(rows[std::min(index + kPrefetchDistance, rows.size() - 1)].key.data());
    order.push_back({KeyPrefix(rows[index].key), &rows[index]});
  }
  std::sort(order.begin(), order.end());

  std::vector<MutationView> sorted = make_range_clears(cleared_ranges);
  sorted.reserve(sorted.size() + rows.size());
  for (const SortableRow& row : order) sorted.push_back(*row.mutation);
  return sorted;
}

Status write_batch(Engine& engine, const EngineBatch& batch) {
  return engine.write(batch.to_sorted_mutations());
}

}  // namespace cirrus::storage
