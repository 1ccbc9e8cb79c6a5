#include "roles/log/segment_index.h"

#include <algorithm>

namespace cirrus::log_role {
namespace {

// Every node reads the sparse metadata streams, so no team shares their bits.
size_t get_mask_index(StreamId stream) {
  if (stream < kFirstTeamId) return stream;
  return kFirstTeamId + (stream - kFirstTeamId) % (Extent::kStreamMaskBits - kFirstTeamId);
}

bool may_contain(const Extent& extent, const StreamSelector& streams) {
  return streams.modulus == 0 ? extent.stream_mask[get_mask_index(streams.remainder)]
                              : extent.stream_mask.any();
}

}  // namespace

void SegmentIndex::add_frame(uint64_t segment_number, const FrameInfo& frame) {
  if (extents_.empty()) trimmed_version_ = frame.directory.previous_version;
  CIRRUS_ASSERT(frame.directory.previous_version == get_last_version());
  append_frame(segment_number, frame, extents_);
  record_committed_version(frame.directory.known_committed_version);
  byte_count_ += frame.end_offset - frame.offset;
}

void SegmentIndex::append_frame(uint64_t segment_number, const FrameInfo& frame,
                                std::deque<Extent>& extents) {
  const FrameDirectory& directory = frame.directory;
  if (extents.empty() || extents.back().segment_number != segment_number ||
      frame.offset - extents.back().begin_offset >= extent_bytes_) {
    extents.push_back({.segment_number = segment_number,
                       .begin_offset = frame.offset,
                       .previous_version = directory.previous_version});
  }
  Extent& extent = extents.back();
  extent.end_offset = frame.end_offset;
  extent.last_version = directory.last_version;
  for (const ChunkInfo& chunk : directory.chunks) {
    extent.stream_mask.set(get_mask_index(chunk.stream));
    streams_.insert(chunk.stream);
  }
}

void SegmentIndex::prepend_unindexed_segment(uint64_t number, uint64_t file_bytes,
                                             Version previous_version) {
  CIRRUS_ASSERT(previous_version < trimmed_version_);
  extents_.push_front({.segment_number = number,
                       .end_offset = file_bytes,
                       .previous_version = previous_version,
                       .last_version = trimmed_version_,
                       .is_indexed = false});
  trimmed_version_ = previous_version;
  byte_count_ += file_bytes;
}

void SegmentIndex::index_frames(std::span<const FrameInfo> frames) {
  const Version previous_version = frames.front().directory.previous_version;
  const auto position =
      std::ranges::upper_bound(extents_, previous_version, {}, &Extent::last_version);
  CIRRUS_ASSERT(position != extents_.end() && !position->is_indexed &&
                    position->previous_version == previous_version,
                "no unindexed extent follows version {}", previous_version);
  Extent remainder = *position;
  byte_count_ -= remainder.end_offset - remainder.begin_offset;
  std::deque<Extent> extents;
  for (const FrameInfo& frame : frames) append_frame(remainder.segment_number, frame, extents);
  remainder.begin_offset = extents.back().end_offset;
  remainder.end_offset = std::max(remainder.end_offset, remainder.begin_offset);
  remainder.previous_version = extents.back().last_version;
  CIRRUS_ASSERT(remainder.previous_version <= remainder.last_version);
  if (remainder.previous_version < remainder.last_version) extents.push_back(remainder);
  byte_count_ += extents.back().end_offset - extents.front().begin_offset;
  extents_.insert(extents_.erase(position), extents.begin(), extents.end());
}

const Extent* SegmentIndex::find_extent(Version position) const {
  CIRRUS_ASSERT(position >= trimmed_version_);
  const auto extent = std::ranges::upper_bound(extents_, position, {}, &Extent::last_version);
  return extent == extents_.end() ? nullptr : &*extent;
}

std::vector<StreamId> SegmentIndex::list_streams() const {
  std::vector<StreamId> streams(streams_.begin(), streams_.end());
  std::ranges::sort(streams);
  return streams;
}

ReadPlan SegmentIndex::plan_read(const EntryQuery& query, size_t max_scan_bytes) const {
  CIRRUS_ASSERT(query.position >= trimmed_version_);
  ReadPlan plan{.end_version = query.position};
  size_t scan_bytes = 0;
  for (auto extent = std::ranges::upper_bound(extents_, query.position, {}, &Extent::last_version);
       extent != extents_.end() && extent->is_indexed && plan.end_version < query.end_version &&
       scan_bytes < max_scan_bytes;
       ++extent) {
    plan.end_version = std::min(extent->last_version, query.end_version);
    if (!may_contain(*extent, query.streams)) continue;
    plan.extents.push_back(*extent);
    scan_bytes += extent->end_offset - extent->begin_offset;
  }
  return plan;
}

std::optional<Version> SegmentIndex::find_trimmable_segment_end(Version version) const {
  const auto next_segment = std::ranges::find_if(extents_, [&](const Extent& extent) {
    return extent.segment_number != extents_.front().segment_number;
  });
  if (next_segment == extents_.end() ||
      next_segment->previous_version > std::min(version, known_committed_version_)) {
    return std::nullopt;
  }
  return next_segment->previous_version;
}

std::vector<uint64_t> SegmentIndex::trim(Version version) {
  std::vector<uint64_t> segment_numbers;
  if (extents_.empty()) return segment_numbers;
  const Version limit = std::min(version, known_committed_version_);
  const auto first_needed = std::ranges::upper_bound(extents_, limit, {}, &Extent::last_version);
  const uint64_t first_kept_segment =
      (first_needed == extents_.end() ? extents_.back() : *first_needed).segment_number;
  for (; extents_.front().segment_number != first_kept_segment; extents_.pop_front()) {
    const Extent& extent = extents_.front();
    if (extent.begin_offset == 0) segment_numbers.push_back(extent.segment_number);
    trimmed_version_ = extent.last_version;
    byte_count_ -= extent.end_offset - extent.begin_offset;
  }
  return segment_numbers;
}

}  // namespace cirrus::log_role
