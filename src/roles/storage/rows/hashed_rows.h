#pragma once

#include <array>
#include <vector>

#include "base/checksum.h"
#include "roles/storage/rows/row.h"

namespace cirrus::storage {

// Pointers to rows by key: linear probing over slots that also hold the hash. A lookup therefore
// needs one cache line, whose address the hash alone gives, and growth reads no row.
class HashedRows {
 public:
  // A secret `seed` keeps a tenant from choosing keys that collide.
  explicit HashedRows(uint64_t seed) : seed_(seed) {}

  uint64_t compute_hash(BytesView key) const { return compute_checksum(key, seed_); }

  Row* find(BytesView key) const {
    return find_if(compute_hash(key), [key](const Row& row) { return row.get_key() == key; });
  }

  // Returns the likely row of the key with this hash, or null, without reading any row.
  const Row* guess_row(uint64_t hash) const {
    return find_if(hash, [](const Row& /*row*/) { return true; });
  }

  void prefetch_slot(uint64_t hash) const {
    const Partition& partition = partitions_[hash % kPartitionCount];
    const Slot* slot = &partition.slots[partition.wrap_index(get_tag(hash))];
    __builtin_prefetch(slot);
    __builtin_prefetch(slot + 2);
  }

  // Requires: the row's key is new.
  void insert(Row* row);
  // Requires: the row is present.
  void erase(const Row* row);

 private:
  // Growing one partition at a time keeps each pause short.
  static constexpr size_t kPartitionCount = 256;

  struct [[gnu::packed]] Slot {
    Row* row = nullptr;
    uint32_t tag = 0;  // Its low bits are the index at which probing starts.
  };

  struct Partition {
    size_t wrap_index(size_t index) const { return index & (slots.size() - 1); }
    void place_slot(Slot slot);

    std::vector<Slot> slots = std::vector<Slot>(4);  // The size is a power of two.
    size_t row_count = 0;
  };

  static uint32_t get_tag(uint64_t hash) { return static_cast<uint32_t>(hash >> 32); }

  Row* find_if(uint64_t hash, auto is_match) const {
    const Partition& partition = partitions_[hash % kPartitionCount];
    for (size_t index = get_tag(hash);; ++index) {
      const Slot slot = partition.slots[partition.wrap_index(index)];
      if (slot.row == nullptr || (slot.tag == get_tag(hash) && is_match(*slot.row))) {
        return slot.row;
      }
    }
  }

  uint64_t seed_;
  std::array<Partition, kPartitionCount> partitions_;
};

// Loads the rows of a group of keys into the CPU cache, with their slots' misses overlapped too.
class KeyPrefetcher {
 public:
  explicit KeyPrefetcher(const HashedRows& rows) : rows_(rows) {}

  bool is_full() const { return key_count_ == hashes_.size(); }

  void add_key(BytesView key) {
    hashes_[key_count_] = rows_.compute_hash(key);
    rows_.prefetch_slot(hashes_[key_count_++]);
  }

  RowPrefetcher prefetch_rows() const {
    RowPrefetcher prefetcher;
    for (size_t index = 0; index < key_count_; ++index) {
      prefetcher.add_row(rows_.guess_row(hashes_[index]));
    }
    return prefetcher;
  }

 private:
  const HashedRows& rows_;
  std::array<uint64_t, RowPrefetcher::kCapacity> hashes_;
  size_t key_count_ = 0;
};

}  // namespace cirrus::storage
