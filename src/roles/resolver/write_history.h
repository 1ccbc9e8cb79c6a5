#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "base/packed_list.h"
#include "protocol/identifiers.h"

namespace cirrus::resolver {

// A range in a KeyArena. The begin key of a single key is a prefix of its end key.
struct StoredRange {
  const char* end = nullptr;
  uint16_t end_size = 0;
  uint16_t begin_size = 0;
  uint16_t begin_offset = 0;

  KeyRangeView get_view() const { return {{end + begin_offset, begin_size}, {end, end_size}}; }
};

// Owns the keys of recent writes, and frees them in bulk.
class KeyArena {
 public:
  // The result is valid until discard_through(version). Requires: versions do not decrease.
  StoredRange store_range(KeyRangeView range, Version version);
  void discard_through(Version version);
  size_t get_byte_size() const { return chunks_.size() * kChunkBytes; }

 private:
  static constexpr size_t kChunkBytes = 256 * kKibibyte;

  struct Chunk {
    Bytes bytes;
    Version last_version = 0;
  };

  std::deque<Chunk> chunks_;
};

// Written ranges in version order. A query examines only the writes after its read version: a few
// by scanning, and many through sorted summaries of aligned blocks, which are built on first use.
// An append therefore never pays for ordering, and a query is logarithmic in the writes it covers.
class WriteHistory {
 public:
  // Requires: versions do not decrease, and the keys of `range` stay valid while it is queried.
  void append(StoredRange range, Version version) {
    writes_.push_back({range, version});
    last_version_ = version;
  }

  // Whether a write after `read_version` intersects the non-empty `range`.
  // Requires: read_version is at or above every discarded version.
  bool intersects_after(KeyRangeView range, Version read_version) {
    return last_version_ > read_version && search_from(find_first_after(read_version), range);
  }

  void discard_through(Version version);
  void prefetch_end() const { __builtin_prefetch(writes_.data() + writes_.size()); }
  bool is_empty() const { return writes_.empty(); }

 private:
  struct Write {
    StoredRange range;
    Version version = 0;
  };

  // The union of a block's ranges: disjoint and sorted.
  using Summary = std::vector<KeyRangeView>;

  // The block of `size` writes that begins at the sequence number `begin`.
  struct Block {
    uint64_t begin = 0;
    uint64_t size = 0;

    friend auto operator<=>(const Block&, const Block&) = default;
  };

  struct Summaries {
    std::map<Block, Summary> aligned_blocks;
    // The writes that the latest queries covered. The many ranges of one transaction cover the
    // same writes, and get one summary of them all once that is cheaper than the aligned blocks.
    Block repeated_block;
    uint64_t repeat_count = 0;
    Summary repeated_summary;
  };

  uint64_t find_first_after(Version version) const;
  bool search_from(uint64_t sequence, KeyRangeView range);
  const Summary& get_summary(Block block);
  const Summary* find_repeated_summary(Block block);
  Summary build_summary(Block block) const;

  Version last_version_ = 0;
  std::vector<Write> writes_;
  uint64_t first_sequence_ = 0;           // The sequence number of writes_[0].
  std::unique_ptr<Summaries> summaries_;  // Most tenants never need one.
};

inline bool do_ranges_intersect(KeyRangeView left, KeyRangeView right) {
  return left.begin < right.end && right.begin < left.end;
}

}  // namespace cirrus::resolver
