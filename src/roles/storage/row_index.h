#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <boost/unordered/unordered_flat_set.hpp>

#include "base/checksum.h"
#include "roles/storage/row.h"

namespace cirrus::storage {

// A key with its first 24 bytes inline, so that most comparisons touch no other cache line.
class KeyPrefix {
 public:
  explicit KeyPrefix(BytesView key);

  // Keys with equal prefixes must be compared in full.
  friend auto operator<=>(const KeyPrefix&, const KeyPrefix&) = default;

 private:
  std::array<uint64_t, 3> words_{};
};

// Owns rows and their revisions, counts their memory, and indexes them by hash and by key order.
// The row of the empty key always exists, so every key has a row at or before it.
class RowIndex {
  struct Entry {
    KeyPrefix prefix;
    Row* row;

    BytesView get_key() const { return row->get_key(); }
  };

  struct SearchKey {
    KeyPrefix prefix;
    BytesView key;

    BytesView get_key() const { return key; }
  };

  struct KeyOrder {
    using is_transparent = void;

    bool operator()(const auto& left, const auto& right) const {
      const auto order = left.prefix <=> right.prefix;
      return order != 0 ? order < 0 : left.get_key() < right.get_key();
    }
  };

  using OrderedRows = absl::btree_set<Entry, KeyOrder>;

 public:
  // Insertion and erasure invalidate iterators, but not rows.
  using Iterator = OrderedRows::const_iterator;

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
  Iterator find_at_or_before(BytesView key) const {
    return std::prev(ordered_.upper_bound(SearchKey{KeyPrefix(key), key}));
  }
  Iterator find_at_or_after(BytesView key) const {
    return ordered_.lower_bound(SearchKey{KeyPrefix(key), key});
  }

  // Adds a row without revisions. Requires: `key` is new, and `next` is the first row after it.
  Iterator insert(Iterator next, BytesView key);

  // Returns the next row. Requires: `position` is not begin().
  Iterator erase(Iterator position);

  // Inserts a revision in front of `chain`.
  void push_revision(Revision*& chain, Version version, OptionalValue value);
  void pop_revision(Revision*& chain);
  void clear_revisions(Revision*& chain);

  size_t get_row_count() const { return ordered_.size(); }
  size_t get_memory_bytes() const { return memory_bytes_; }

  // Both include the allocator's rounding, and the first includes the index entries.
  static size_t get_row_memory_bytes(size_t key_size) { return sizeof(Row) + key_size + 72; }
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
  size_t memory_bytes_ = 0;
};

}  // namespace cirrus::storage
