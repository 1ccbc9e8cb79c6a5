#pragma once

#include <ranges>
#include <vector>

#include "roles/storage/native/format/buffers.h"
#include "roles/storage/prefetch.h"

namespace cirrus::native_engine {

using storage::prefetch_bytes;

// Speeds up the search of sorted keys that lie apart in memory, where each probe is a cache miss.
// It has the first eight bytes of each key after their common prefix, in one array. Those are
// often just a tenant's id, so if two heads are equal, a second array has the next 16 bytes.
class KeyHeads {
 public:
  // The indexes of the keys that the arrays cannot tell from a given key.
  struct Candidates {
    size_t first = 0;
    size_t end = 0;
  };

  KeyHeads() = default;

  // `get_key(index)` returns each of `count` sorted keys. Unsorted keys make results arbitrary.
  KeyHeads(size_t count, auto get_key) : count_(count) {
    if (count == 0) return;
    const BytesView first_key = get_key(0);
    prefix_ = first_key.substr(
        0, std::min(count_common_bytes(first_key, get_key(count - 1)), kMaxPrefixBytes));
    words_.reserve(count);
    for (size_t index = 0; index < count; ++index) words_.push_back(load_word(get_key(index), 0));
    if (std::ranges::adjacent_find(words_) == words_.end()) return;
    words_.reserve(3 * count);
    for (size_t index = 0; index < count; ++index) {
      const auto [high_word, low_word] = load_extension(get_key(index));
      words_.insert(words_.end(), {high_word, low_word});
    }
  }

  size_t get_memory_bytes() const { return prefix_.size() + words_.size() * sizeof(uint64_t); }

  void prefetch() const { prefetch_bytes(words_.data(), words_.size() * sizeof(uint64_t)); }

  // The keys before the result are below `key`, and those after it are above.
  Candidates find_candidates(BytesView key) const {
    if (count_ == 0) return {};
    if (count_common_bytes(key, prefix_) < prefix_.size()) {
      return is_less(key, prefix_) ? Candidates{} : Candidates{count_, count_};
    }
    const Candidates ties = find_equal_range({0, count_}, load_word(key, 0),
                                             [&](size_t index) { return words_[index]; });
    if (ties.first == ties.end || words_.size() == count_) return ties;
    const uint64_t* extensions = &words_[count_];
    prefetch_bytes(extensions + 2 * ties.first, (ties.end - ties.first) * sizeof(Extension));
    return find_equal_range(ties, load_extension(key), [&](size_t index) {
      return Extension{extensions[2 * index], extensions[2 * index + 1]};
    });
  }

  // Returns the count of the keys that precede `key`. `is_preceding(index)` decides for the
  // candidates, and must be true for lower keys and false for higher ones.
  size_t count_preceding_keys(BytesView key, auto is_preceding) const {
    const auto [first, end] = find_candidates(key);
    const auto indexes = std::views::iota(first, end);
    return first + (std::ranges::partition_point(indexes, is_preceding) - indexes.begin());
  }

 private:
  static constexpr size_t kMaxPrefixBytes = 256;

  using Extension = std::pair<uint64_t, uint64_t>;

  // Missing bytes count as zeros, so a lower key never has higher words.
  uint64_t load_word(BytesView key, size_t word_index) const {
    key.remove_prefix(std::min(prefix_.size() + word_index * sizeof(uint64_t), key.size()));
    if (key.size() >= sizeof(uint64_t)) return __builtin_bswap64(load_integer<uint64_t>(key, 0));
    uint64_t word = 0;
    for (size_t index = 0; index < key.size(); ++index) {
      word |= uint64_t{static_cast<uint8_t>(key[index])} << (56 - 8 * index);
    }
    return word;
  }
  Extension load_extension(BytesView key) const { return {load_word(key, 1), load_word(key, 2)}; }

  // Requires: `range` is not empty.
  static Candidates find_equal_range(Candidates range, auto value, auto get_value) {
    const size_t first = find_bound(range, [&](size_t index) { return get_value(index) < value; });
    if (first == range.end || get_value(first) != value) return {first, first};
    return {first, find_bound({first, range.end},
                              [&](size_t index) { return get_value(index) <= value; })};
  }

  // A binary search without unpredictable branches. Requires: `range` is not empty.
  static size_t find_bound(Candidates range, auto is_before_bound) {
    size_t first = range.first;
    for (size_t count = range.end - first; count > 1; count -= count / 2) {
      first += __builtin_unpredictable(is_before_bound(first + count / 2 - 1)) ? count / 2 : 0;
    }
    return first + (is_before_bound(first) ? 1 : 0);
  }

  size_t count_ = 0;
  std::vector<uint64_t> words_;  // The heads, and then no extension or all of them.
  Bytes prefix_;
};

}  // namespace cirrus::native_engine
