#include "roles/log/log_scan.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/probe.h"

namespace cirrus::log_role {
namespace {

constexpr size_t kScanReadaheadBytes = 1 * kMebibyte;

class LogScanner {
 public:
  LogScanner(const LogDirectory& directory, Version trim_point, size_t extent_bytes)
      : directory_(directory),
        log_{.index = SegmentIndex(trim_point, extent_bytes), .trim_point = trim_point} {}

  Status scan_segment(uint64_t number) {
    const Result<std::unique_ptr<File>> file = directory_.open_segment(number);
    CIRRUS_RETURN_IF_ERROR(file);
    // After a process crash, the page cache may hold a frame that the disk does not.
    CIRRUS_RETURN_IF_ERROR((*file)->sync());
    // A failed writeback leaves its pages cached and clean, so that no later sync writes them.
    (*file)->evict_cached_pages();
    const Result<bool> has_frames = scan_frames(number, **file);
    record_damage(has_frames.to_status());
    if (!has_frames.is_ok()) log_.last_seen_version = std::numeric_limits<Version>::max();
    if (has_frames.is_ok() && !*has_frames) log_.unused_segments.push_back(number);
    has_empty_first_segment_ |= log_.index.is_empty();
    return {};
  }

  // For a log that has not recorded its trims. No trim leaves an empty segment before the frames.
  void infer_trim_point() {
    if (!has_empty_first_segment_) log_.trim_point = log_.index.get_trimmed_version();
  }

  // Frames that were durable and have left no header may have had any successor.
  void check_end(const LogManifest& manifest, std::optional<Version> reached_version) {
    // A trim keeps the last segment.
    const Version required_version =
        std::max({manifest.start_version, log_.trim_point + 1, reached_version.value_or(0)});
    const bool is_marker_lost = manifest.has_end_marker && !reached_version.has_value();
    if (is_marker_lost)
      record_damage(make_error(ErrorCode::data_corrupt, "the end marker is missing"));
    if (log_.index.get_last_version() < required_version) {
      record_damage(make_error(ErrorCode::data_corrupt,
                               "the log ends at version {}, but had reached version {}",
                               log_.index.get_last_version(), required_version));
    }
    record_damage(truncation_);
    if (is_marker_lost || !truncation_.is_ok() || log_.last_seen_version < required_version) {
      log_.last_seen_version = std::numeric_limits<Version>::max();
    }
  }

  ScannedLog finish_scan(const Result<LogManifest>& manifest) && {
    record_damage(manifest.is_ok() ? check_coverage() : manifest.to_status());
    if (manifest.is_ok()) {
      log_.start_version = manifest->start_version;
      log_.generation = manifest->generation;
    }
    if (log_.damage.has_value()) log_.unused_segments.clear();
    // A crash may have come between the record of a trim and the removal of its segments.
    log_.trim_point = std::min(log_.trim_point, log_.index.get_trimmed_version());
    return std::move(log_);
  }

 private:
  // Returns whether the segment has a frame header. Even that of a torn frame is evidence, which a
  // later restart must find again.
  Result<bool> scan_frames(uint64_t number, File& file) {
    const Result<uint64_t> file_size = file.get_size();
    CIRRUS_RETURN_IF_ERROR(file_size);
    FrameReader reader(file, directory_.get_segment_key(number), kScanReadaheadBytes);
    uint64_t valid_bytes = 0;
    uint64_t allocated_bytes = 0;
    uint64_t end_offset = 0;  // Of the last frame with a header.
    // The frame after the intact ones counts as invalid only if a second read agrees.
    std::optional<uint64_t> reread_offset;
    const auto try_prepare_reread = [&](uint64_t offset) {
      if (offset != valid_bytes || std::exchange(reread_offset, offset) == offset) return false;
      reader.discard_cached_bytes();
      return true;
    };
    for (uint64_t offset = 0; offset < *file_size;) {
      const Result<std::optional<FrameInfo>> found = reader.read_frame_info(offset);
      CIRRUS_RETURN_IF_ERROR(found);
      if (!found->has_value()) {
        if (!try_prepare_reread(offset)) offset += kFrameAlignment;
        continue;
      }
      const FrameInfo& frame = **found;
      offset = frame.end_offset;
      end_offset = offset;
      allocated_bytes = std::max(allocated_bytes, frame.directory.allocated_bytes);
      log_.last_seen_version = std::max(log_.last_seen_version, frame.directory.last_version);
      log_.seen_committed_version =
          std::max(log_.seen_committed_version, frame.directory.known_committed_version);
      if (!log_.damage.has_value()) record_damage(check_chain(number, frame, valid_bytes));
      if (log_.damage.has_value()) continue;
      const Status status = reader.verify_chunks(frame);
      if (status.has_error(ErrorCode::data_corrupt)) {
        CIRRUS_PROBE("log has a frame with an invalid chunk");
        if (try_prepare_reread(frame.offset)) offset = frame.offset;
        continue;
      }
      CIRRUS_RETURN_IF_ERROR(status);
      log_.index.add_frame(number, frame);
      valid_bytes = offset;
    }
    if (end_offset == 0) return false;
    truncation_ = {};
    if (*file_size >= allocated_bytes) return true;
    const Result<bool> may_lack_frames = reader.may_have_frame(end_offset);
    CIRRUS_RETURN_IF_ERROR(may_lack_frames);
    if (*may_lack_frames) {
      truncation_ = make_error(ErrorCode::data_corrupt,
                               "segment {:x} is truncated to {} of its {} allocated bytes", number,
                               *file_size, allocated_bytes);
    }
    return true;
  }

  Status check_chain(uint64_t number, const FrameInfo& frame, uint64_t expected_offset) const {
    const SegmentIndex& index = log_.index;
    const bool is_chained =
        index.is_empty() || frame.directory.previous_version == index.get_last_version();
    if (frame.offset == expected_offset && is_chained) return {};
    CIRRUS_PROBE("log has a valid frame after an invalid one");
    return make_error(ErrorCode::data_corrupt,
                      "the frame at offset {} of segment {:x} follows version {}, but the intact "
                      "frames end at version {}",
                      frame.offset, number, frame.directory.previous_version,
                      index.get_last_version());
  }

  Status check_coverage() const {
    const SegmentIndex& index = log_.index;
    if (index.get_trimmed_version() > log_.trim_point) {
      CIRRUS_PROBE("log lacks versions that it has not trimmed");
      return make_error(ErrorCode::data_corrupt, "the log lacks the untrimmed versions ({}, {}]",
                        log_.trim_point, index.get_trimmed_version());
    }
    if (index.get_trimmed_version() > index.get_known_committed_version()) {
      return make_error(ErrorCode::data_corrupt,
                        "the log begins after version {}, above known_committed_version {}",
                        index.get_trimmed_version(), index.get_known_committed_version());
    }
    return {};
  }

  // Keeps the first error.
  void record_damage(const Status& status) {
    if (status.is_ok() || log_.damage.has_value()) return;
    log_.damage = make_error(ErrorCode::data_corrupt, "{}: {}", directory_.get_path(),
                             status.get_error().message);
  }

  const LogDirectory& directory_;
  ScannedLog log_;
  bool has_empty_first_segment_ = false;
  // Of the last segment with a frame. In an earlier one, the version chain shows a lost frame.
  Status truncation_;
};

}  // namespace

Result<ScannedLog> scan_log(const LogDirectory& directory, size_t extent_bytes) {
  const Result<LogManifest> manifest = directory.read_manifest();
  if (manifest.has_error(ErrorCode::file_not_found)) {
    const Result<bool> is_unfinished = directory.is_recruitment_unfinished();
    CIRRUS_RETURN_IF_ERROR(is_unfinished);
    if (*is_unfinished) return manifest.get_error();
  } else if (!manifest.has_error(ErrorCode::data_corrupt)) {
    CIRRUS_RETURN_IF_ERROR(manifest);
  }
  const Result<std::optional<Version>> trim_point = directory.read_trim_point();
  CIRRUS_RETURN_IF_ERROR(trim_point);
  const Result<std::optional<Version>> reached_version = directory.read_reached_version();
  CIRRUS_RETURN_IF_ERROR(reached_version);
  const Result<std::vector<uint64_t>> numbers = directory.list_segments();
  CIRRUS_RETURN_IF_ERROR(numbers);

  const Version begin_version = manifest.is_ok() ? manifest->begin_version : 0;
  LogScanner scanner(directory, trim_point->value_or(begin_version), extent_bytes);
  for (const uint64_t number : *numbers) CIRRUS_RETURN_IF_ERROR(scanner.scan_segment(number));
  if (!trim_point->has_value() && manifest.is_ok() && !manifest->has_trim_marker) {
    scanner.infer_trim_point();
  }
  scanner.check_end(manifest.is_ok() ? *manifest : LogManifest(), *reached_version);
  const Result<bool> has_plain_values = directory.has_plain_values();
  CIRRUS_RETURN_IF_ERROR(has_plain_values);
  ScannedLog log = std::move(scanner).finish_scan(manifest);
  log.has_plain_values = *has_plain_values;
  return log;
}

}  // namespace cirrus::log_role
