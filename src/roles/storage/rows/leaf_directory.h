#pragma once

#include <memory>
#include <vector>

#include "roles/storage/rows/row_leaf.h"

namespace cirrus::storage {

// Owns the leaves, and finds the one for a key. It has two levels of sorted arrays, because a
// search costs a TLB miss for each page that it touches, and a tree of small nodes touches many.
class LeafDirectory {
 public:
  // Starts with the leaf of the empty key, which is never erased.
  LeafDirectory();

  // Returns the last leaf whose lower_bound is at most `key`.
  RowLeaf& find_leaf(BytesView key) const;

  // Requires: no leaf has this `lower_bound`.
  RowLeaf& add_leaf(BytesView lower_bound);
  void erase_leaf(const RowLeaf& leaf);

 private:
  static constexpr size_t kMaxBlockSize = 128;

  struct Entry {
    BytesView get_lower_bound() const { return leaf->lower_bound; }

    KeyPrefix prefix;
    std::unique_ptr<RowLeaf> leaf;
  };

  // Adjacent entries; at least one.
  struct Block {
    BytesView get_lower_bound() const { return entries.front().get_lower_bound(); }

    KeyPrefix prefix;  // Of the first entry.
    std::vector<Entry> entries;
  };

  static Entry make_entry(BytesView lower_bound);

  std::vector<Block> blocks_;
};

}  // namespace cirrus::storage
