#include "roles/log/segment_index.h"

#include <algorithm>

namespace cirrus::log_role {
namespace {

bool may_contain(const Extent& extent, const StreamSelector& streams) {
  return streams.modulus == 0 ? extent.stream_mask[streams.remainder % Extent::kStreamMaskBits]
                              : extent.stream_mask.any();
}

}  // namespace

void SegmentIndex::add_frame(uint64_t segment_number, const FrameInfo& frame) {
  const FrameDirectory& directory = frame.directory;
  if (extents_.empty()) trimmed_version_ = directory.previous_version;
  CIRRUS_ASSERT(directory.previous_version == get_last_version());
  if (extents_.empty() || extents_.back().segment_number != segment_number ||
      frame.offset - extents_.back().begin_offset >= extent_bytes_) {
    extents_.push_back({.segment_number = segment_number,
                        .begin_offset = frame.offset,
                        .previous_version = directory.previous_version});
  }
  Extent& extent = extents_.back();
  extent.end_offset = frame.end_offset;
  extent.last_version = directory.last_version;
  for (const ChunkInfo& chunk : directory.chunks) {
    extent.stream_mask.set(chunk.stream % Extent::kStreamMaskBits);
    streams_.insert(chunk.stream);
  }
  known_committed_version_ = std::max(known_committed_version_, directory.known_committed_version);
  byte_count_ += frame.end_offset - frame.offset;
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
       extent != extents_.end() && plan.end_version < query.end_version &&
       scan_bytes < max_scan_bytes;
       ++extent) {
    plan.end_version = std::min(extent->last_version, query.end_version);
    if (!may_contain(*extent, query.streams)) continue;
    plan.extents.push_back(*extent);
    scan_bytes += extent->end_offset - extent->begin_offset;
  }
  return plan;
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
