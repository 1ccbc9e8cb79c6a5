#pragma once

#include <algorithm>
#include <map>
#include <ranges>

#include "base/checksum.h"
#include "base/key_range.h"
#include "protocol/identifiers.h"

namespace cirrus::storage {

// An unpersisted row that may be larger than its stored form.
struct SampledRow {
  Bytes key;
  size_t value_size = 0;
  bool is_appended = false;  // Whether `value_size` adds to the size of the stored value.
  double represented_row_count = 0;
};

// A sample of rows, each chosen with a probability proportional to its size. The choice depends on
// the hash of the key, so repeated writes of a key do not raise it.
class ByteSample {
 public:
  static constexpr size_t kBytesPerEntry = 32 * kKibibyte;

  struct Entry {
    Version version = 0;
    size_t represented_bytes = 0;
    size_t row_bytes = 0;  // When the row was last sampled.
  };

  explicit ByteSample(uint64_t hash_seed) : hash_seed_(hash_seed) {}

  void add_row(BytesView key, size_t value_size, Version version) {
    const size_t row_bytes = key.size() + value_size;
    if (!is_sampled(key, row_bytes)) return;
    find_or_insert(key) = {version, std::max(row_bytes, kBytesPerEntry), row_bytes};
  }

  // Adds the growth of a row, up to the row's size. Requires: value_size > old_value_size.
  void enlarge_row(BytesView key, size_t old_value_size, size_t value_size, Version version) {
    const size_t row_bytes = key.size() + value_size;
    if (!is_sampled(key, row_bytes)) return;
    const size_t max_bytes = std::max(row_bytes, kBytesPerEntry);
    const size_t added_bytes = max_bytes * (value_size - old_value_size) / row_bytes;
    Entry& entry = find_or_insert(key);
    entry = {version, std::min(entry.represented_bytes + added_bytes, max_bytes), row_bytes};
  }

  // Returns pairs of a key and its Entry. Requires: range.begin <= range.end.
  auto find_entries(const KeyRange& range) const {
    return std::ranges::subrange(entries_.lower_bound(range.begin),
                                 entries_.lower_bound(range.end));
  }

  void erase_through(Version version) {
    std::erase_if(entries_, [=](const auto& entry) { return entry.second.version <= version; });
    key_bytes_ = 0;
    for (const auto& [key, entry] : entries_) key_bytes_ += key.size();
  }

  size_t get_key_bytes() const { return key_bytes_; }

  bool is_sampled(BytesView key, size_t row_bytes) const {
    return compute_checksum(key, hash_seed_) % kBytesPerEntry < row_bytes;
  }

 private:
  Entry& find_or_insert(BytesView key) {
    const auto [position, is_new] = entries_.try_emplace(Bytes(key));
    if (is_new) key_bytes_ += key.size();
    return position->second;
  }

  uint64_t hash_seed_;
  size_t key_bytes_ = 0;
  std::map<Bytes, Entry> entries_;
};

}  // namespace cirrus::storage
