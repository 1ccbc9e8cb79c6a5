#pragma once

#include <algorithm>
#include <bitset>
#include <deque>
#include <span>
#include <vector>

#include "base/hash_map.h"
#include "roles/log/frame.h"

namespace cirrus::log_role {

// Consecutive frames of one segment, with the versions in (previous_version, last_version].
struct Extent {
  static constexpr size_t kStreamMaskBits = 256;

  uint64_t segment_number = 0;
  uint64_t begin_offset = 0;
  uint64_t end_offset = 0;
  Version previous_version = 0;
  Version last_version = 0;
  // The bit of a stream is set if it has an entry here. Teams may share one with each other.
  std::bitset<kStreamMaskBits> stream_mask;
  // If false, the frames have not been read since the restart. The extent is then the rest of its
  // segment file, and has no mask.
  bool is_indexed = true;
};

// The extents that hold all of a query's entries through `end_version`.
struct ReadPlan {
  std::vector<Extent> extents;
  Version end_version = 0;
};

// A sparse in-memory index of a log's durable frames.
class SegmentIndex {
 public:
  SegmentIndex(Version begin_version, size_t extent_bytes)
      : extent_bytes_(extent_bytes), trimmed_version_(begin_version) {}

  bool is_empty() const { return extents_.empty(); }

  // The index covers (trimmed version, last version].
  Version get_trimmed_version() const { return trimmed_version_; }
  Version get_last_version() const {
    return extents_.empty() ? trimmed_version_ : extents_.back().last_version;
  }
  Version get_known_committed_version() const { return known_committed_version_; }
  uint64_t get_byte_count() const { return byte_count_; }
  // Returns the sorted streams of all added frames, including trimmed ones.
  std::vector<StreamId> list_streams() const;

  // Requires: the frame is the first one, or follows get_last_version().
  void add_frame(uint64_t segment_number, const FrameInfo& frame);

  // Adds a segment with the versions in (previous_version, get_trimmed_version()].
  void prepend_unindexed_segment(uint64_t number, uint64_t file_bytes, Version previous_version);

  // Requires: `frames` are consecutive, and the first ones of an unindexed extent.
  void index_frames(std::span<const FrameInfo> frames);

  void record_committed_version(Version version) {
    known_committed_version_ = std::max(known_committed_version_, version);
  }

  // Returns the extent with the version after `position`, or null if the index ends there.
  // Requires: the index covers `position`.
  const Extent* find_extent(Version position) const;

  // Plans to scan about `max_scan_bytes` at most, and ends before an unindexed extent.
  // Requires: the index covers query.position.
  ReadPlan plan_read(const EntryQuery& query, size_t max_scan_bytes) const;

  // Forgets the segments that hold only versions up to `version` and returns their numbers. It
  // keeps the last segment and all versions above the known committed version, which a recovery
  // may have to copy.
  std::vector<uint64_t> trim(Version version);

  // Returns the last version of the first segment, if trim(version) would forget that.
  std::optional<Version> find_trimmable_segment_end(Version version) const;

 private:
  void append_frame(uint64_t segment_number, const FrameInfo& frame, std::deque<Extent>& extents);

  size_t extent_bytes_;
  std::deque<Extent> extents_;
  HashSet<StreamId> streams_;
  Version trimmed_version_;
  Version known_committed_version_ = 0;
  uint64_t byte_count_ = 0;
};

}  // namespace cirrus::log_role
