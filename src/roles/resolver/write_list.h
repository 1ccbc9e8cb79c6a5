#pragma once

#include <algorithm>
#include <cstring>
#include <iterator>
#include <vector>

#include "base/packed_list.h"
#include "protocol/identifiers.h"

namespace cirrus::resolver {

struct Write {
  KeyRangeView range;
  Version version = 0;
  size_t prefix_size = 0;  // Of the common prefix of the bounds.
};

// Written ranges in one buffer, in version order. Iteration begins at the newest.
class WriteList {
  // Follows the begin key and the end key of a write. Those of a single key overlap.
  struct [[gnu::packed]] Trailer {
    Version version = 0;
    uint16_t stored_size = 0;
    uint16_t begin_size = 0;
    uint16_t end_size = 0;
    uint16_t prefix_size = 0;
  };

 public:
  class Iterator {
   public:
    explicit Iterator(BytesView encoded) : encoded_(encoded) {}

    Write operator*() const {
      const Trailer trailer = read_trailer();
      const char* const first = encoded_.end() - sizeof(Trailer) - trailer.stored_size;
      return {{{first, trailer.begin_size},
               {first + trailer.stored_size - trailer.end_size, trailer.end_size}},
              trailer.version,
              trailer.prefix_size};
    }
    void operator++() { encoded_.remove_suffix(sizeof(Trailer) + read_trailer().stored_size); }
    bool operator==(std::default_sentinel_t /*end*/) const { return encoded_.empty(); }

   private:
    Trailer read_trailer() const {
      Trailer trailer;
      std::memcpy(&trailer, encoded_.end() - sizeof(trailer), sizeof(trailer));
      return trailer;
    }

    BytesView encoded_;
  };

  WriteList() = default;
  explicit WriteList(size_t capacity_bytes) { encoded_.reserve(capacity_bytes); }

  // Requires: `range` is not empty, and versions do not decrease.
  void append(KeyRangeView range, Version version);

  Iterator begin() const { return Iterator(encoded_); }
  static std::default_sentinel_t end() { return {}; }
  std::vector<Write> list_oldest_first() const;

  // Requires: the list is not empty.
  Version get_last_version() const { return (*begin()).version; }
  size_t get_write_count() const { return write_count_; }
  size_t get_byte_size() const { return encoded_.size(); }
  size_t get_capacity_bytes() const { return encoded_.capacity(); }

  // Whether append() is certain not to allocate.
  bool has_capacity_for(KeyRangeView range) const {
    return encoded_.size() + range.begin.size() + range.end.size() + sizeof(Trailer) <=
           encoded_.capacity();
  }

  void prefetch_end() const { __builtin_prefetch(encoded_.data() + encoded_.size()); }

 private:
  Bytes encoded_;
  size_t write_count_ = 0;
};

inline bool do_ranges_intersect(KeyRangeView left, KeyRangeView right) {
  return left.begin < right.end && right.begin < left.end;
}

// Compares the writes of a WriteList with one range. Every key of a range has the common prefix of
// its bounds, so one integer comparison of the two prefixes excludes nearly all writes.
class RangeMatcher {
 public:
  explicit RangeMatcher(KeyRangeView range);

  KeyRangeView get_range() const { return range_; }

  bool intersects(const Write& write) const {
    return may_share_prefix(write.range.begin.begin(), std::min(prefix_size_, write.prefix_size)) &&
           do_ranges_intersect(write.range, range_);
  }

 private:
  static uint64_t load_word(const char* bytes) {
    uint64_t word = 0;
    std::memcpy(&word, bytes, sizeof(word));
    return word;
  }

  // Compares the last 8 of `size` bytes. A shorter `key` is followed by its write's trailer.
  bool may_share_prefix(const char* key, size_t size) const {
    if (size < sizeof(uint64_t)) {
      return ((load_word(key) ^ first_word_) & ((uint64_t{1} << (8 * size)) - 1)) == 0;
    }
    const size_t offset = size - sizeof(uint64_t);
    return load_word(key + offset) == load_word(&range_.begin[offset]);
  }

  KeyRangeView range_;
  size_t prefix_size_;
  uint64_t first_word_ = 0;
};

}  // namespace cirrus::resolver
