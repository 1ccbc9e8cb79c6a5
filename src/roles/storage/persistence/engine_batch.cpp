#include "roles/storage/persistence/engine_batch.h"

#include <algorithm>

#include "base/range_union.h"
#include "protocol/atomic_operation_list.h"
#include "roles/storage/rows/key_prefix.h"

namespace cirrus::storage {
namespace {

// The result has the capacity for `row_count` more mutations.
std::vector<MutationView> make_range_clears(const KeyRangeList& ranges, size_t row_count) {
  std::vector<KeyRangeView> views;
  views.reserve(ranges.size());
  for (const KeyRangeView& range : ranges) views.push_back(range);
  views = merge_ranges(std::move(views));
  std::vector<MutationView> clears;
  clears.reserve(views.size() + row_count);
  for (const KeyRangeView& range : views) {
    clears.push_back({MutationType::clear_range, range.begin, range.end});
  }
  return clears;
}

bool is_cleared(MutationSpan sorted_clears, BytesView key) {
  const auto clear = std::ranges::upper_bound(sorted_clears, key, {}, &MutationView::value);
  return clear != sorted_clears.end() && clear->key <= key;
}

// The result's value is a new element of `values`.
MutationView apply_to_absent_value(const MutationView& merge, std::deque<Bytes>& values) {
  AtomicOperationList operations;
  const bool is_valid = operations.append_encoded(merge.value);
  CIRRUS_ASSERT(is_valid);
  std::optional<Bytes> value = operations.apply_to(std::nullopt);
  if (!value.has_value()) return {MutationType::clear, merge.key, {}};
  return {MutationType::set, merge.key, values.emplace_back(*std::move(value))};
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

  std::vector<MutationView> sorted = make_range_clears(cleared_ranges, rows.size());
  const MutationSpan clears = sorted;
  for (const SortableRow& row : order) {
    MutationView& mutation = sorted.emplace_back(*row.mutation);
    if (mutation.type == MutationType::merge && is_cleared(clears, mutation.key)) {
      mutation = apply_to_absent_value(mutation, *copied_bytes);
    }
  }
  return sorted;
}

Status write_batch(Engine& engine, const EngineBatch& batch) {
  return engine.write(batch.to_sorted_mutations());
}

}  // namespace cirrus::storage
