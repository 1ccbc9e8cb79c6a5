#pragma once

#include <iterator>

#include "roles/storage/rows/leaf_directory.h"

namespace cirrus::storage {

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
  static uint32_t count_rows_through(const Leaf& leaf, BytesView key);
  void split_leaf(Leaf& leaf, uint32_t kept_count);
  void merge_next_leaf(Leaf& leaf);
  static void reindex_rows(Leaf& leaf);

  LeafDirectory directory_;
  Leaf* first_leaf_;
  Leaf* last_leaf_;
};

}  // namespace cirrus::storage
