#pragma once

#include <array>
#include <boost/unordered/unordered_flat_set.hpp>

#include "base/checksum.h"
#include "roles/storage/ordered_rows.h"

namespace cirrus::storage {

// Owns rows and their revisions, counts their memory, and indexes them by hash and by key order.
// The row of the empty key always exists, so every key has a row at or before it.
class RowIndex {
 public:
  // Insertion and erasure invalidate iterators, but not rows.
  using Iterator = OrderedRows::Iterator;

  RowIndex();
  RowIndex(const RowIndex&) = delete;
  RowIndex& operator=(const RowIndex&) = delete;
  ~RowIndex();

  Row* find(BytesView key) const {
    const HashedKey hashed{key, compute_checksum(key)};
    const HashedRows& rows = partitions_[hashed.hash % kPartitionCount];
    const auto position = rows.find(hashed);
    return position == rows.end() ? nullptr : *position;
  }

  // Returns the likely row of `key`, or null, without touching any row. It suits prefetching.
  const Row* guess_row(BytesView key) const {
    const HashOnly hashed{compute_checksum(key)};
    const HashedRows& rows = partitions_[hashed.hash % kPartitionCount];
    const auto position = rows.find(hashed);
    return position == rows.end() ? nullptr : *position;
  }

  Iterator begin() const { return ordered_.begin(); }
  Iterator end() const { return ordered_.end(); }
  Iterator find_at_or_before(BytesView key) const { return ordered_.find_at_or_before(key); }
  Iterator find_at_or_after(BytesView key) const { return ordered_.find_at_or_after(key); }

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
  static size_t get_row_memory_bytes(size_t key_size) { return sizeof(Row) + key_size + 56; }
  static size_t get_memory_bytes(const Row& row, const Revision& revision) {
    return get_row_memory_bytes(row.key_size) + get_revision_memory_bytes(revision.value_size);
  }
  static size_t get_revision_memory_bytes(size_t value_size) {
    return sizeof(Revision) + value_size + value_size / 8 + 8;
  }

 private:
  struct HashedKey {
    BytesView key;
    uint64_t hash;
  };

  struct HashOnly {
    uint64_t hash;
  };

  struct KeyHash {
    using is_transparent = void;

    size_t operator()(const HashedKey& key) const { return key.hash; }
    size_t operator()(HashOnly key) const { return key.hash; }
    size_t operator()(const Row* row) const { return compute_checksum(row->get_key()); }
  };

  struct KeyEquality {
    using is_transparent = void;

    bool operator()(const Row* left, const Row* right) const { return left == right; }
    bool operator()(HashOnly /*key*/, const Row* /*row*/) const { return true; }
    bool operator()(const HashedKey& key, const Row* row) const {
      return key.key == row->get_key();
    }
  };

  using HashedRows = boost::unordered_flat_set<Row*, KeyHash, KeyEquality>;

  // Growing one partition at a time keeps each rehash short.
  static constexpr size_t kPartitionCount = 256;

  HashedRows& get_partition(const Row* row) {
    return partitions_[KeyHash()(row) % kPartitionCount];
  }
  void destroy_row(Row* row);

  std::array<HashedRows, kPartitionCount> partitions_;
  OrderedRows ordered_;
  size_t row_count_ = 0;
  size_t memory_bytes_ = 0;
};

}  // namespace cirrus::storage
