#include "roles/log/log_scan.h"

#include <algorithm>
#include <limits>
#include <span>
#include <utility>

#include "base/probe.h"

namespace cirrus::log_role {
namespace {

constexpr size_t kScanReadaheadBytes = 1 * kMebibyte;

// What the first frame tells of a segment.
struct SegmentHead {
  uint64_t number = 0;
  uint64_t file_bytes = 0;
  Version previous_version = 0;
};

// The files of a log other than its segments' content.
struct LogFiles {
  Result<LogManifest> manifest;
  std::optional<Version> trim_point;
  std::optional<Version> reached_version;
  std::vector<uint64_t> segment_numbers;
  bool has_plain_values = false;
  std::vector<uint64_t> spill_numbers;
};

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

  // Stands for the scan of the log's last segments.
  void apply_seal(const LogSeal& seal, size_t extent_bytes) {
    log_.index = SegmentIndex(seal.last_version, extent_bytes);
    log_.index.record_committed_version(seal.known_committed_version);
    log_.last_seen_version = seal.last_seen_version;
    log_.seen_committed_version = seal.seen_committed_version;
    log_.is_sealed = true;
  }

  // Whether the scanned frames include all versions above their known committed version.
  bool has_whole_tail() const {
    const SegmentIndex& index = log_.index;
    return !index.is_empty() && index.get_trimmed_version() <= index.get_known_committed_version();
  }

  // Adds the segments that precede the scanned ones.
  void prepend_segments(std::span<const SegmentHead> heads) {
    if (!heads.empty()) log_.unverified_version = log_.index.get_trimmed_version();
    for (size_t count = heads.size(); count > 0; --count) {
      const SegmentHead& head = heads[count - 1];
      if (head.previous_version >= log_.index.get_trimmed_version()) {
        return record_damage(make_error(ErrorCode::data_corrupt, "segment {:x} follows version {}",
                                        head.number, head.previous_version));
      }
      log_.index.prepend_unindexed_segment(head.number, head.file_bytes, head.previous_version);
    }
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

  ScannedLog finish_scan(const LogFiles& files) && {
    const Result<LogManifest>& manifest = files.manifest;
    check_end(manifest.is_ok() ? *manifest : LogManifest(), files.reached_version);
    log_.has_plain_values = files.has_plain_values;
    log_.spill_numbers = files.spill_numbers;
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

Result<LogFiles> read_log_files(const LogDirectory& directory) {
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
  const Result<bool> has_plain_values = directory.has_plain_values();
  CIRRUS_RETURN_IF_ERROR(has_plain_values);
  const Result<std::vector<uint64_t>> spill_numbers =
      directory.select_spill_files().list_segments();
  CIRRUS_RETURN_IF_ERROR(spill_numbers);
  return LogFiles{manifest, *trim_point,       *reached_version,
                  *numbers, *has_plain_values, *spill_numbers};
}

Result<ScannedLog> scan_all_segments(const LogDirectory& directory, const LogFiles& files,
                                     size_t extent_bytes) {
  const Result<LogManifest>& manifest = files.manifest;
  const Version begin_version = manifest.is_ok() ? manifest->begin_version : 0;
  LogScanner scanner(directory, files.trim_point.value_or(begin_version), extent_bytes);
  for (const uint64_t number : files.segment_numbers)
    CIRRUS_RETURN_IF_ERROR(scanner.scan_segment(number));
  if (!files.trim_point.has_value() && manifest.is_ok() && !manifest->has_trim_marker) {
    scanner.infer_trim_point();
  }
  return std::move(scanner).finish_scan(files);
}

// Returns nothing if the segment does not begin with a frame header.
Result<std::optional<SegmentHead>> read_segment_head(const LogDirectory& directory,
                                                     uint64_t number) {
  const Result<std::unique_ptr<File>> file = directory.open_segment(number);
  CIRRUS_RETURN_IF_ERROR(file);
  const Result<uint64_t> file_bytes = (*file)->get_size();
  CIRRUS_RETURN_IF_ERROR(file_bytes);
  FrameReader reader(**file, directory.get_segment_key(number), kFrameAlignment);
  Result<std::optional<FrameInfo>> frame = reader.read_frame_info(0);
  if (frame.is_ok() && !frame->has_value()) {
    reader.discard_cached_bytes();
    frame = reader.read_frame_info(0);
  }
  CIRRUS_RETURN_IF_ERROR(frame);
  if (!frame->has_value()) return std::nullopt;
  return SegmentHead{number, *file_bytes, (*frame)->directory.previous_version};
}

// Returns the heads of the segments that precede the spare ones. Returns none if a read fails, or
// if a segment without a head precedes one with a head.
std::vector<SegmentHead> read_segment_heads(const LogDirectory& directory, const LogFiles& files) {
  std::vector<SegmentHead> heads;
  for (const uint64_t number : files.segment_numbers) {
    const Result<std::optional<SegmentHead>> head = read_segment_head(directory, number);
    if (!head.is_ok()) return {};
    if (!head->has_value()) continue;
    if (number != files.segment_numbers[heads.size()]) return {};
    heads.push_back(**head);
  }
  return heads;
}

// Requires: the log has a manifest and both markers. The end marker then shows whether any segment
// after `heads` has had a frame.
Result<ScannedLog> scan_last_segments(const LogDirectory& directory, const LogFiles& files,
                                      std::span<SegmentHead> heads, size_t extent_bytes) {
  const Result<LogSeal> seal = directory.read_seal();
  const bool is_sealed = seal.is_ok() && seal->last_segment_number == heads.back().number;
  if (is_sealed) heads.back().file_bytes = seal->end_offset;
  for (size_t scan_count = is_sealed ? 0 : 1;;
       scan_count = std::min(2 * scan_count, heads.size())) {
    LogScanner scanner(directory, files.trim_point.value_or(0), extent_bytes);
    if (is_sealed) scanner.apply_seal(*seal, extent_bytes);
    for (const SegmentHead& head : heads.last(scan_count))
      CIRRUS_RETURN_IF_ERROR(scanner.scan_segment(head.number));
    if (!is_sealed && scan_count < heads.size() && !scanner.has_whole_tail()) continue;
    scanner.prepend_segments(heads.first(heads.size() - scan_count));
    return std::move(scanner).finish_scan(files);
  }
}

}  // namespace

Result<ScannedLog> scan_log(const LogDirectory& directory, size_t extent_bytes) {
  const Result<LogFiles> files = read_log_files(directory);
  CIRRUS_RETURN_IF_ERROR(files);
  return scan_all_segments(directory, *files, extent_bytes);
}

Result<ScannedLog> scan_log_tail(const LogDirectory& directory, size_t extent_bytes) {
  const Result<LogFiles> files = read_log_files(directory);
  CIRRUS_RETURN_IF_ERROR(files);
  const bool has_markers = files->manifest.is_ok() && files->manifest->has_end_marker &&
                           files->trim_point.has_value() && files->reached_version.has_value();
  std::vector<SegmentHead> heads =
      has_markers ? read_segment_heads(directory, *files) : std::vector<SegmentHead>();
  if (!heads.empty()) {
    Result<ScannedLog> log = scan_last_segments(directory, *files, heads, extent_bytes);
    CIRRUS_RETURN_IF_ERROR(log);
    if (!log->damage.has_value()) {
      const auto spare_numbers = std::span(files->segment_numbers).subspan(heads.size());
      std::ranges::copy(spare_numbers, std::back_inserter(log->unused_segments));
      return log;
    }
  }
  CIRRUS_PROBE("a restarted log scans all of its segments");
  return scan_all_segments(directory, *files, extent_bytes);
}

}  // namespace cirrus::log_role
