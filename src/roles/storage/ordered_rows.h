#pragma once

#include <absl/container/btree_map.h>

#include <iterator>
#include <memory>

#include "roles/storage/key_prefix.h"
#include "roles/storage/row.h"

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

// Pointers to rows in key order: linked leaves below a directory.
//
// The first row inserted must have the empty key, and is never erased.
class OrderedRows {
  using Leaf = RowLeaf;

 public:
  // Insertion and erasure invalidate iterators.
  class Iterator {
   public:
    using iterator_category = std::bidirectional_iterator_tag;
    using value_type = Row;
    using difference_type = std::ptrdiff_t;
    using pointer = Row*;
    using reference = Row&;

    Row& operator*() const { return *leaf_->rows[index_]; }
    Row* operator->() const { return leaf_->rows[index_]; }

    Iterator& operator++() { return *this = Iterator(leaf_, index_ + 1); }
    Iterator& operator--() {
      if (index_ == 0) {
        leaf_ = leaf_->previous;
        index_ = leaf_->row_count;
      }
      --index_;
      return *this;
    }
    bool operator==(const Iterator&) const = default;

   private:
    friend class OrderedRows;

    // The position after a leaf's last row is the next leaf's first row, if there is one.
    Iterator(Leaf* leaf, uint32_t index) : leaf_(leaf), index_(index) {
      if (index_ == leaf_->row_count && leaf_->next != nullptr) *this = Iterator(leaf_->next, 0);
    }

    Leaf* leaf_;
    uint32_t index_;
  };

  OrderedRows();

  Iterator begin() const { return {first_leaf_, 0}; }
  Iterator end() const { return {last_leaf_, last_leaf_->row_count}; }
  Iterator find_at_or_before(BytesView key) const;
  // Needs no search of the directory.
  static Iterator get_position(const Row& row);

  // Requires: the row's key is new, and `next` is the first row after it.
  Iterator insert(Iterator next, Row* row);

  // Returns the next row.
  Iterator erase(Iterator position);

 private:
  struct DirectoryKey {
    explicit DirectoryKey(BytesView full_key) : prefix(full_key), key(full_key) {}

    friend auto operator<=>(const DirectoryKey&, const DirectoryKey&) = default;

    KeyPrefix prefix;
    BytesView key;
  };

  Leaf& add_leaf(BytesView lower_bound);
  Leaf& find_leaf(BytesView key) const;
  static uint32_t count_rows_through(const Leaf& leaf, BytesView key);
  void split_leaf(Leaf& leaf, uint32_t kept_count);
  void merge_next_leaf(Leaf& leaf);
  static void reindex_rows(Leaf& leaf);

  // The keys point to each leaf's lower_bound.
  absl::btree_map<DirectoryKey, std::unique_ptr<Leaf>> directory_;
  Leaf* first_leaf_;
  Leaf* last_leaf_;
};

}  // namespace cirrus::storage
