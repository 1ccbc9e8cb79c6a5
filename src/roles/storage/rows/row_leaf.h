#pragma once

#include "roles/storage/rows/key_prefix.h"
#include "roles/storage/rows/row.h"

namespace cirrus::storage {

// Adjacent rows. A leaf holds 8 bytes of each key, those after the prefix that all its keys share,
// so a search loads one leaf and rarely more than one row.
struct RowLeaf {
  static constexpr uint32_t kCapacity = 64;

  using Fragment = BasicKeyPrefix<1>;

  Fragment get_fragment(BytesView key) const { return Fragment(key.substr(shared_size)); }

  // Loads what an iterator reads.
  void prefetch_rows() const { prefetch_bytes(this, offsetof(RowLeaf, fragments)); }

  uint32_t row_count = 0;
  // The length of the prefix that lower_bound shares with that of the next leaf.
  uint32_t shared_size = 0;
  RowLeaf* previous = nullptr;
  RowLeaf* next = nullptr;
  std::array<Row*, kCapacity> rows{};
  std::array<Fragment, kCapacity> fragments;
  // The leaf holds the keys from this one up to the next leaf's.
  Bytes lower_bound;
};

}  // namespace cirrus::storage
