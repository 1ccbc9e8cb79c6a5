#pragma once

#include "roles/storage/rows/hashed_rows.h"
#include "roles/storage/rows/ordered_rows.h"

namespace cirrus::storage {

// Owns rows and their revisions, counts their memory, and indexes them by hash and by key order.
// The row of the empty key always exists, so every key has a row at or before it.
class RowIndex {
 public:
  // Insertion and erasure invalidate iterators, but not rows.
  using Iterator = OrderedRows::Iterator;

  explicit RowIndex(uint64_t hash_seed);
  RowIndex(const RowIndex&) = delete;
  RowIndex& operator=(const RowIndex&) = delete;
  ~RowIndex();

  Row* find(BytesView key) const { return hashed_.find(key); }
  KeyPrefetcher make_key_prefetcher() const { return KeyPrefetcher(hashed_); }

  Iterator begin() const { return ordered_.begin(); }
  Iterator end() const { return ordered_.end(); }
  Iterator find_at_or_before(BytesView key) const;
  Iterator find_at_or_after(BytesView key) const;

  // Adds a row without revisions. Requires: `key` is new, and `next` is the first row after it.
  Iterator insert(Iterator next, BytesView key);

  // Returns the next row. Requires: `position` is not begin().
  Iterator erase(Iterator position);

  // Inserts a revision in front of `chain`.
  void push_revision(Revision*& chain, Version version, OptionalValue value);
  void pop_revision(Revision*& chain);
  void clear_revisions(Revision*& chain);

  size_t get_row_count() const { return row_count_; }
  size_t get_memory_bytes() const { return memory_bytes_; }

  // Both include the allocator's rounding, and the first includes the index entries.
  static size_t get_row_memory_bytes(size_t key_size) { return sizeof(Row) + key_size + 64; }
  static size_t get_memory_bytes(const Row& row, const Revision& revision) {
    return get_row_memory_bytes(row.key_size) + get_revision_memory_bytes(revision.value_size);
  }
  static size_t get_revision_memory_bytes(size_t value_size) {
    return sizeof(Revision) + value_size + value_size / 8 + 8;
  }

 private:
  void destroy_row(Row* row);

  HashedRows hashed_;
  OrderedRows ordered_;
  size_t row_count_ = 0;
  size_t memory_bytes_ = 0;
};

}  // namespace cirrus::storage
