#pragma once

#include <array>
#include <deque>
#include <vector>

#include "base/hash_map.h"
#include "base/page_arena.h"
#include "roles/storage/rows/invalidated_ranges.h"
#include "roles/storage/rows/row.h"

namespace cirrus::storage {

// A compact cache of single values, without versions or key order. Its memory is outside the heap,
// so it can use all that the process has to spare, and return it at once.
//
// Entries lie one after another in segments, which form two queues (the policy of S3-FIFO). A new
// entry enters the probation queue, which has an eighth of the segments when the cache is full. At
// the head of either queue, a reused entry moves to the tail of the main queue, and others leave.
//
// Invariant: find() returns the last value that was inserted for the key, or nothing. It returns
// nothing after take_reused_value() of that key, or invalidate_range() of a range with it.
class ValueCache {
 public:
  // The capacity starts at zero. A secret `seed` keeps a tenant from choosing keys that collide.
  ValueCache(size_t max_capacity_bytes, uint64_t seed);

  // The cache accepts the share `key_share` of all keys. A lower capacity frees memory at once.
  void set_limits(size_t capacity_bytes, double key_share);

  // The memory of the segments. The index adds about 15 bytes of the heap for each entry.
  size_t get_memory_bytes() const { return segment_sizes_.size() * segment_bytes_; }
  size_t get_entry_count() const { return entry_count_; }
  bool is_full() const { return segment_sizes_.size() == max_segment_count_; }

  bool accepts_value(BytesView key, OptionalValue value) const;

  // The first find() of the entry is that of the read which missed it, and counts as no reuse.
  // Requires: accepts_value().
  void insert_value(BytesView key, OptionalValue value, bool skips_probation);

  // The results of these two last until the next insertion or change of the limits.
  KnownValue find(BytesView key);
  // Removes the key's entry, and returns its value if the entry was reused.
  KnownValue take_reused_value(BytesView key);

  void invalidate_range(KeyRangeView range);

 private:
  struct Entry;
  // An entry's offset in the arena, in units of its alignment.
  using Position = uint32_t;
  using Partition = HashMap<uint32_t, Position>;
  using Queue = std::deque<size_t>;  // Segment indexes, the oldest first.

  // Growing one partition of the index at a time keeps each pause short.
  static constexpr size_t kPartitionCount = 64;

  // The place of a key in the index. Two keys with the same place replace each other.
  struct IndexKey {
    Partition& partition;
    uint32_t tag;
  };

  IndexKey make_index_key(BytesView key);
  Entry& get_entry(Position position) const;
  Entry* find_valid_entry(BytesView key);
  void remove_entry(Entry& entry);
  void visit_live_entries(size_t segment, size_t byte_count, auto visit);

  bool has_room(const Queue& queue, size_t byte_count) const;
  Position allocate_entry(const Queue& queue, size_t byte_count);
  void make_room(Queue& queue, size_t byte_count);
  std::optional<size_t> recycle_oldest_segment();

  uint64_t seed_;
  size_t segment_bytes_;
  PageArena arena_;
  size_t max_segment_count_ = 0;
  double key_share_ = 0;

  // The used bytes of each segment. The segments are a prefix of the arena, and each is in a queue.
  std::vector<size_t> segment_sizes_;
  Queue probation_queue_;
  Queue main_queue_;

  std::array<Partition, kPartitionCount> partitions_;
  size_t entry_count_ = 0;
  InvalidatedRanges invalidated_ranges_;
};

}  // namespace cirrus::storage
