#pragma once

#include <ranges>
#include <vector>

#include "roles/storage/native/format/buffers.h"

namespace cirrus::native_engine {

// Speeds up the search of sorted keys that lie apart in memory, where each probe is a cache miss.
// It has the first eight bytes of each key after their common prefix, in one array.
class KeyHeads {
 public:
  KeyHeads() = default;

  // `get_key(index)` returns each of `count` sorted keys. Unsorted keys make results arbitrary.
  KeyHeads(size_t count, auto get_key) {
    if (count == 0) return;
    const BytesView first_key = get_key(0);
    prefix_ = first_key.substr(
        0, std::min(count_common_bytes(first_key, get_key(count - 1)), kMaxPrefixBytes));
    heads_.reserve(count);
    for (size_t index = 0; index < count; ++index) heads_.push_back(load_head(get_key(index)));
  }

  size_t get_memory_bytes() const { return prefix_.size() + heads_.size() * sizeof(uint64_t); }

  // Returns the count of the keys that precede `key`. `is_preceding(index)` decides for those with
  // the same head, and must be true for lower keys and false for higher ones.
  size_t count_preceding_keys(BytesView key, auto is_preceding) const {
    if (heads_.empty()) return 0;
    if (count_common_bytes(key, prefix_) < prefix_.size()) {
      return is_less(key, prefix_) ? 0 : heads_.size();
    }
    const uint64_t head = load_head(key);
    const size_t first = count_heads(0, [head](uint64_t other) { return other < head; });
    if (first == heads_.size() || heads_[first] != head) return first;
    const size_t end = count_heads(first, [head](uint64_t other) { return other <= head; });
    const auto indexes = std::views::iota(first, end);
    return first + (std::ranges::partition_point(indexes, is_preceding) - indexes.begin());
  }

 private:
  static constexpr size_t kMaxPrefixBytes = 256;

  // Missing bytes count as zeros, so a lower key never has a higher head.
  uint64_t load_head(BytesView key) const {
    key.remove_prefix(std::min(prefix_.size(), key.size()));
    if (key.size() >= sizeof(uint64_t)) return __builtin_bswap64(load_integer<uint64_t>(key, 0));
    uint64_t head = 0;
    for (size_t index = 0; index < key.size(); ++index) {
      head |= uint64_t{static_cast<uint8_t>(key[index])} << (56 - 8 * index);
    }
    return head;
  }

  // A binary search without unpredictable branches. Requires: first < heads_.size().
  size_t count_heads(size_t first, auto is_counted) const {
    for (size_t count = heads_.size() - first; count > 1; count -= count / 2) {
      first += __builtin_unpredictable(is_counted(heads_[first + count / 2 - 1])) ? count / 2 : 0;
    }
    return first + (is_counted(heads_[first]) ? 1 : 0);
  }

  std::vector<uint64_t> heads_;
  Bytes prefix_;
};

}  // namespace cirrus::native_engine
