#include "roles/storage/rows/leaf_directory.h"

#include <algorithm>
#include <iterator>

namespace cirrus::storage {
namespace {

// Returns the last block or entry whose lower bound is at most `key`. Requires: there is one.
auto find_element(auto& elements, BytesView key) {
  const KeyPrefix prefix(key);
  return std::prev(std::ranges::partition_point(elements, [&](const auto& element) {
    const auto order = element.prefix <=> prefix;
    return order != 0 ? order < 0 : element.get_lower_bound() <= key;
  }));
}

}  // namespace

LeafDirectory::LeafDirectory() { blocks_.emplace_back().entries.push_back(make_entry({})); }

LeafDirectory::Entry LeafDirectory::make_entry(BytesView lower_bound) {
  Entry entry{KeyPrefix(lower_bound), std::make_unique<RowLeaf>()};
  entry.leaf->lower_bound = lower_bound;
  return entry;
}

RowLeaf& LeafDirectory::find_leaf(BytesView key) const {
  return *find_element(find_element(blocks_, key)->entries, key)->leaf;
}

RowLeaf& LeafDirectory::add_leaf(BytesView lower_bound) {
  const auto block = find_element(blocks_, lower_bound);
  std::vector<Entry>& entries = block->entries;
  const auto next = std::next(find_element(entries, lower_bound));
  RowLeaf& leaf = *entries.insert(next, make_entry(lower_bound))->leaf;
  if (entries.size() == kMaxBlockSize) {
    const auto middle = entries.begin() + kMaxBlockSize / 2;
    Block right{middle->prefix, {std::move_iterator(middle), std::move_iterator(entries.end())}};
    entries.erase(middle, entries.end());
    blocks_.insert(std::next(block), std::move(right));
  }
  return leaf;
}

void LeafDirectory::erase_leaf(const RowLeaf& leaf) {
  const auto block = find_element(blocks_, leaf.lower_bound);
  std::vector<Entry>& entries = block->entries;
  entries.erase(find_element(entries, leaf.lower_bound));
  if (entries.empty()) {
    blocks_.erase(block);
    return;
  }
  block->prefix = entries.front().prefix;
  if (entries.size() < entries.capacity() / 4) entries.shrink_to_fit();
}

}  // namespace cirrus::storage
