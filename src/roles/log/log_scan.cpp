#include "roles/log/log_scan.h"

#include "base/probe.h"

namespace cirrus::log_role {
namespace {

constexpr size_t kScanReadaheadBytes = 1 * kMebibyte;

// Adds the segment's frames to `index`. Returns whether the segment has any.
Result<bool> scan_segment(const LogDirectory& directory, uint64_t number, File& file,
                          SegmentIndex& index) {
  const Result<uint64_t> file_size = file.get_size();
  CIRRUS_RETURN_IF_ERROR(file_size);
  FrameReader reader(file, directory.get_segment_key(number), kScanReadaheadBytes);
  uint64_t valid_bytes = 0;
  for (uint64_t offset = 0; offset < *file_size;) {
    const Result<std::optional<FrameInfo>> found = reader.read_frame_info(offset);
    CIRRUS_RETURN_IF_ERROR(found);
    if (!found->has_value()) {
      offset += kFrameAlignment;
      continue;
    }
    const FrameInfo& frame = **found;
    const bool is_chained =
        index.is_empty() || frame.directory.previous_version == index.get_last_version();
    if (offset != valid_bytes || !is_chained) {
      CIRRUS_PROBE("log has a valid frame after an invalid one");
      return make_error(ErrorCode::data_corrupt,
                        "the frame at offset {} of segment {:x} follows version {}, but the intact "
                        "frames end at version {}",
                        offset, number, frame.directory.previous_version, index.get_last_version());
    }
    offset = frame.end_offset;
    const Status status = reader.verify_chunks(frame);
    if (status.has_error(ErrorCode::data_corrupt)) {
      CIRRUS_PROBE("log has a frame with an invalid chunk");
      continue;
    }
    CIRRUS_RETURN_IF_ERROR(status);
    index.add_frame(number, frame);
    valid_bytes = offset;
  }
  return valid_bytes > 0;
}

Status check_coverage(const SegmentIndex& index, const LogManifest& manifest) {
  if (index.get_last_version() < manifest.start_version) {
    return make_error(ErrorCode::data_corrupt,
                      "the log ends at version {}, before start_version {}",
                      index.get_last_version(), manifest.start_version);
  }
  if (index.get_trimmed_version() > index.get_known_committed_version()) {
    return make_error(ErrorCode::data_corrupt,
                      "the log begins after version {}, above known_committed_version {}",
                      index.get_trimmed_version(), index.get_known_committed_version());
  }
  return {};
}

ScannedLog mark_damaged(ScannedLog log, const LogDirectory& directory, const Error& cause) {
  log.unused_segments.clear();
  log.damage = make_error(ErrorCode::data_corrupt, "{}: {}", directory.get_path(), cause.message);
  return log;
}

}  // namespace

Result<ScannedLog> scan_log(const LogDirectory& directory, size_t extent_bytes) {
  const Result<LogManifest> manifest = directory.read_manifest();
  if (manifest.has_error(ErrorCode::data_corrupt)) {
    return mark_damaged({SegmentIndex(0, extent_bytes)}, directory, manifest.get_error());
  }
  CIRRUS_RETURN_IF_ERROR(manifest);
  const Result<std::vector<uint64_t>> numbers = directory.list_segments();
  CIRRUS_RETURN_IF_ERROR(numbers);

  ScannedLog log{SegmentIndex(manifest->begin_version, extent_bytes)};
  for (const uint64_t number : *numbers) {
    const Result<std::unique_ptr<File>> file = directory.open_segment(number);
    CIRRUS_RETURN_IF_ERROR(file);
    // After a process crash, the page cache may hold a frame that the disk does not.
    CIRRUS_RETURN_IF_ERROR((*file)->sync());
    const Result<bool> has_frames = scan_segment(directory, number, **file, log.index);
    if (!has_frames.is_ok()) return mark_damaged(std::move(log), directory, has_frames.get_error());
    if (*has_frames) continue;
    log.unused_segments.push_back(number);
  }
  const Status coverage = check_coverage(log.index, *manifest);
  if (!coverage.is_ok()) return mark_damaged(std::move(log), directory, coverage.get_error());
  return log;
}

}  // namespace cirrus::log_role
