#include "roles/storage/rows/ordered_rows.h"

#include <algorithm>
#include <span>

namespace cirrus::storage {

OrderedRows::OrderedRows() : first_leaf_(&directory_.find_leaf({})), last_leaf_(first_leaf_) {}

// Counts the leaf's rows at or before `key`. Requires: `key` belongs to the leaf.
uint32_t OrderedRows::count_rows_through(const Leaf& leaf, BytesView key) {
  const auto fragments = std::span(leaf.fragments).first(leaf.row_count);
  const auto [first, last] =
      std::equal_range(fragments.begin(), fragments.end(), leaf.get_fragment(key));
  const auto ties = std::span(leaf.rows).subspan(first - fragments.begin(), last - first);
  for (const Row* row : ties) __builtin_prefetch(row + 1);
  const auto position = std::ranges::upper_bound(ties, key, {}, &Row::get_key);
  return static_cast<uint32_t>((first - fragments.begin()) + (position - ties.begin()));
}

OrderedRows::Iterator OrderedRows::find_at_or_before(BytesView key) const {
  Leaf& leaf = directory_.find_leaf(key);
  leaf.prefetch_rows();
  prefetch_bytes(&leaf.fragments, sizeof(leaf.fragments));
  return std::prev(Iterator(&leaf, count_rows_through(leaf, key)));
}

OrderedRows::Iterator OrderedRows::get_position(const Row& row) {
  Leaf& leaf = *row.leaf;
  leaf.prefetch_rows();
  return {&leaf, static_cast<uint32_t>(std::ranges::find(leaf.rows, &row) - leaf.rows.begin())};
}

OrderedRows::Iterator OrderedRows::insert(Iterator next, Row* row) {
  const BytesView key = row->get_key();
  Leaf* leaf = next.leaf_;
  uint32_t index = next.index_;
  if (index == 0 && key < leaf->lower_bound) {
    leaf = leaf->previous;
    index = leaf->row_count;
  }
  if (leaf->row_count == Leaf::kCapacity) {
    // An insertion near the end suggests increasing keys, which would leave the left leaf as is.
    const uint32_t kept_count = std::clamp(index, Leaf::kCapacity / 2, Leaf::kCapacity * 7 / 8);
    split_leaf(*leaf, kept_count);
    if (index > kept_count) {
      leaf = leaf->next;
      index -= kept_count;
    }
  }
  const auto insert_element = [&](auto& elements, const auto& element) {
    std::copy_backward(elements.begin() + index, elements.begin() + leaf->row_count,
                       elements.begin() + leaf->row_count + 1);
    elements[index] = element;
  };
  insert_element(leaf->fragments, leaf->get_fragment(key));
  insert_element(leaf->rows, row);
  ++leaf->row_count;
  row->leaf = leaf;
  return {leaf, index};
}

void OrderedRows::split_leaf(Leaf& leaf, uint32_t kept_count) {
  Leaf& right = directory_.add_leaf(leaf.rows[kept_count]->get_key());
  right.previous = &leaf;
  right.next = std::exchange(leaf.next, &right);
  (right.next != nullptr ? right.next->previous : last_leaf_) = &right;
  right.row_count = std::exchange(leaf.row_count, kept_count) - kept_count;
  std::copy_n(leaf.rows.begin() + kept_count, right.row_count, right.rows.begin());
  reindex_rows(leaf);
  reindex_rows(right);
}

OrderedRows::Iterator OrderedRows::erase(Iterator position) {
  Leaf& leaf = *position.leaf_;
  const uint32_t index = position.index_;
  std::shift_left(leaf.fragments.begin() + index, leaf.fragments.begin() + leaf.row_count, 1);
  std::shift_left(leaf.rows.begin() + index, leaf.rows.begin() + leaf.row_count, 1);
  --leaf.row_count;
  if (leaf.row_count >= Leaf::kCapacity / 4) return {&leaf, index};

  const auto can_absorb = [&](const Leaf* other) {
    return other != nullptr &&
           (leaf.row_count == 0 || leaf.row_count + other->row_count <= Leaf::kCapacity * 3 / 4);
  };
  if (can_absorb(leaf.previous)) {
    Leaf& left = *leaf.previous;
    const uint32_t merged_index = left.row_count + index;
    merge_next_leaf(left);
    return {&left, merged_index};
  }
  if (can_absorb(leaf.next)) merge_next_leaf(leaf);
  return {&leaf, index};
}

void OrderedRows::merge_next_leaf(Leaf& leaf) {
  const Leaf& right = *leaf.next;
  std::copy_n(right.rows.begin(), right.row_count, leaf.rows.begin() + leaf.row_count);
  leaf.row_count += right.row_count;
  leaf.next = right.next;
  (leaf.next != nullptr ? leaf.next->previous : last_leaf_) = &leaf;
  directory_.erase_leaf(right);
  reindex_rows(leaf);
}

void OrderedRows::reindex_rows(Leaf& leaf) {
  const BytesView lower = leaf.lower_bound;
  const BytesView upper = leaf.next != nullptr ? leaf.next->lower_bound : BytesView();
  leaf.shared_size = static_cast<uint32_t>(std::ranges::mismatch(lower, upper).in1 - lower.begin());
  for (uint32_t index = 0; index < leaf.row_count; ++index)
    prefetch_bytes(leaf.rows[index], sizeof(Row) + leaf.shared_size + sizeof(Leaf::Fragment));
  for (uint32_t index = 0; index < leaf.row_count; ++index) {
    leaf.rows[index]->leaf = &leaf;
    leaf.fragments[index] = leaf.get_fragment(leaf.rows[index]->get_key());
  }
}

}  // namespace cirrus::storage
