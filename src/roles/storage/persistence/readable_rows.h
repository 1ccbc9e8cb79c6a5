#pragma once

#include "roles/storage/persistence/disk_format.h"

namespace cirrus::storage {

// Returns a range that contains all possible rows of `range`, and whose bounds are valid shard
// boundaries.
KeyRange extend_to_shard_boundaries(KeyRange range);

// Makes the complete parts of `range` incomplete, and gives them and its dropped rows
// kUnknownAgeVersion. A plan then prefers any other copy of them, and lists them as a loss.
void mark_age_unknown(const KeyRange& range, ShardMap& shards);

// Collects the unreadable ranges of a scan in key order. Invariant: the result contains each added
// range. Beyond its limit, it also contains the gaps with the fewest readable bytes.
class UnreadableRanges {
 public:
  // Bounds the shard map, which is stored as one value.
  static constexpr size_t kMaxRangeCount = 1000;

  // Counts rows that lie after the last range.
  void add_readable_bytes(uint64_t byte_count) { readable_bytes_ += byte_count; }
  void add_range(KeyRange range);

  // The result is sorted and disjoint.
  std::vector<KeyRange> take_ranges();
  // Whether the result of take_ranges() contains readable gaps.
  bool has_merged_gaps() const { return has_merged_gaps_; }

 private:
  struct Entry {
    KeyRange range;
    uint64_t preceding_readable_bytes = 0;  // Since the previous range.
  };

  void merge_to_limit();

  std::vector<Entry> entries_;
  uint64_t readable_bytes_ = 0;
  bool has_merged_gaps_ = false;
};

// Reads a damaged copy in key order, and records the ranges in which reads fail. It changes nothing
// in that copy. All members that use an engine block.
class ReadableRowScan {
 public:
  // The rows are written to the empty engine `destination`, unless it is null. With
  // `should_align_ranges`, each unreadable range extends to keys at which a shard may begin, and
  // merged ranges keep their readable rows, as rows of unknown age.
  ReadableRowScan(StoredReplica source, std::shared_ptr<Engine> destination,
                  bool should_align_ranges = false);

  bool is_finished() const { return position_ == kAbsoluteKeyEnd; }

  // Reads about `max_bytes` of rows, or up to the end of the next unreadable range. The last step
  // makes `destination` a valid copy, in which the unreadable ranges are incomplete.
  Status run_step(size_t max_bytes);

  const VersionMarker& get_marker() const { return source_.marker; }
  const std::vector<TenantId>& get_tenants() const { return source_.tenants; }
  const std::shared_ptr<Engine>& get_destination() const { return destination_; }

  // The shards of the source, with each unreadable range as incomplete. Requires: is_finished().
  const ShardMap& get_shards() const { return shards_; }

 private:
  void skip_unreadable_range(KeyRange range);
  Status load_rows(const KeyValueList& rows, size_t max_load_bytes);
  Status finish_copy();

  StoredReplica source_;
  std::shared_ptr<Engine> destination_;
  bool should_align_ranges_;
  ShardMap shards_;
  Bytes position_;
  UnreadableRanges unreadable_ranges_;
  size_t boundary_search_count_ = 0;
  size_t uncommitted_bytes_ = 0;  // In the loader of `destination_`.
};

// Whether each owned range that is incomplete in `shards` is complete in `fetchable_shards`.
bool can_complete_shards(const std::vector<ShardRecord>& shards, const ShardMap& fetchable_shards);

// Whether each key of `ranges` is complete in `shards`, or has dropped rows there.
bool can_restore_ranges(const std::vector<ShardRecord>& shards,
                        const std::vector<KeyRange>& ranges);

}  // namespace cirrus::storage
