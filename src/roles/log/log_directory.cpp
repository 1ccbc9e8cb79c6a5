#include "roles/log/log_directory.h"

#include <charconv>

#include "protocol/disk_format_2.h"
#include "runtime/record_file.h"

template <>
inline constexpr uint32_t cirrus::kFormat1FieldCount<cirrus::log_role::LogId> = 2;
template <>
inline constexpr uint32_t cirrus::kFormat1FieldCount<cirrus::log_role::LogManifest> = 3;

namespace cirrus::log_role {
namespace {

constexpr const char* kLogsPath = "logs";
constexpr std::string_view kSegmentPrefix = "segment-";
constexpr std::string_view kSpillPrefix = "spill-";
constexpr std::string_view kTrimMarkerPrefix = "trimmed-";
constexpr std::string_view kEndMarkerPrefix = "reached-";
constexpr std::string_view kRemovedSuffix = ".removed";
constexpr size_t kNumberWidth = 16;

// Small frames are read many at a time. In a large frame, the chunks of other streams are skipped.
constexpr size_t kReadaheadBytes = 64 * kKibibyte;

std::optional<uint64_t> parse_number(std::string_view text) {
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, 16);
  if (text.size() != kNumberWidth || error != std::errc() || end != text.end()) return std::nullopt;
  return number;
}

std::optional<LogId> parse_log_name(std::string_view name) {
  if (name.size() <= kNumberWidth || name[kNumberWidth] != '-') return std::nullopt;
  const std::optional<uint64_t> generation = parse_number(name.substr(0, kNumberWidth));
  const std::optional<uint64_t> service = parse_number(name.substr(kNumberWidth + 1));
  if (!generation.has_value() || !service.has_value()) return std::nullopt;
  return LogId{*generation, *service};
}

// Requires: `extent` has versions after `version`, whose frame ends at `offset`.
Result<FrameInfo> read_next_frame(FrameReader& reader, const Extent& extent, uint64_t offset,
                                  Version version) {
  Result<std::optional<FrameInfo>> found = reader.read_frame_info(offset);
  CIRRUS_RETURN_IF_ERROR(found);
  if (!found->has_value()) {
    return make_error(ErrorCode::data_corrupt, "no valid frame is at offset {}", offset);
  }
  FrameInfo& frame = **found;
  if (frame.directory.previous_version != version) {
    return make_error(ErrorCode::data_corrupt,
                      "the frame at offset {} has previous_version {}; expected {}", offset,
                      frame.directory.previous_version, version);
  }
  if (frame.directory.last_version > extent.last_version) {
    return make_error(ErrorCode::data_corrupt,
                      "the frame at offset {} has last_version {}; expected at most {}", offset,
                      frame.directory.last_version, extent.last_version);
  }
  return std::move(frame);
}

Status read_extent(FrameReader reader, const Extent& extent, const EntryQuery& query,
                   std::vector<LogEntry>& entries) {
  const Version end_version = std::min(extent.last_version, query.end_version);
  uint64_t offset = extent.begin_offset;
  for (Version version = extent.previous_version; version < end_version;) {
    const Result<FrameInfo> found = read_next_frame(reader, extent, offset, version);
    CIRRUS_RETURN_IF_ERROR(found);
    const FrameInfo& frame = *found;
    version = frame.directory.last_version;
    if (version > query.position)
      CIRRUS_RETURN_IF_ERROR(reader.read_entries(frame, query, entries));
    offset = frame.end_offset;
  }
  return {};
}

size_t get_readahead_bytes(const Extent& extent) {
  return std::min<size_t>(kReadaheadBytes, extent.end_offset - extent.begin_offset);
}

}  // namespace

LogDirectory::LogDirectory(FileSystem& file_system, LogId id)
    : file_system_(&file_system),
      id_(id),
      path_(fmt::format("{}/{:016x}-{:016x}", kLogsPath, id.generation, id.service)) {}

Result<std::vector<LogId>> LogDirectory::list_logs(FileSystem& file_system) {
  CIRRUS_RETURN_IF_ERROR(file_system.create_directory(kLogsPath));
  CIRRUS_RETURN_IF_ERROR(file_system.sync_directory(""));
  CIRRUS_RETURN_IF_ERROR(file_system.sync_directory(kLogsPath));
  const Result<std::vector<std::string>> names = file_system.list_directory(kLogsPath);
  CIRRUS_RETURN_IF_ERROR(names);
  std::vector<LogId> ids;
  for (const std::string& name : *names) {
    if (const std::optional<LogId> id = parse_log_name(name)) ids.push_back(*id);
    if (!name.ends_with(kRemovedSuffix)) continue;
    CIRRUS_RETURN_IF_ERROR(file_system.remove_recursively(fmt::format("{}/{}", kLogsPath, name)));
  }
  return ids;
}

bool LogDirectory::has_free_space(uint64_t byte_count) const {
  const Result<DiskSpace> space = file_system_->get_space();
  return space.is_ok() && space->available_bytes >= byte_count;
}

Status LogDirectory::create(Version trim_point) const {
  CIRRUS_RETURN_IF_ERROR(file_system_->create_directory(path_));
  for (const std::string& path :
       {get_temporary_manifest_path(), get_marker_path(kTrimMarkerPrefix, trim_point),
        get_marker_path(kEndMarkerPrefix, trim_point)}) {
    CIRRUS_RETURN_IF_ERROR(file_system_->open_file(path, OpenMode::truncate));
  }
  return file_system_->sync_directory(kLogsPath);
}

// The directory is renamed first, so that a crash cannot leave a log with some of its files.
Status LogDirectory::remove() const {
  const std::string removed_path = fmt::format("{}{}", path_, kRemovedSuffix);
  const Status renamed = file_system_->rename(path_, removed_path);
  if (!renamed.has_error(ErrorCode::file_not_found)) CIRRUS_RETURN_IF_ERROR(renamed);
  CIRRUS_RETURN_IF_ERROR(file_system_->sync_directory(kLogsPath));
  CIRRUS_RETURN_IF_ERROR(file_system_->remove_recursively(removed_path));
  return file_system_->sync_directory(kLogsPath);
}

Status LogDirectory::write_trim_point(Version version) const {
  return advance_marker(kTrimMarkerPrefix, version);
}

Status LogDirectory::write_reached_version(Version version) const {
  return advance_marker(kEndMarkerPrefix, version);
}

Status LogDirectory::advance_marker(std::string_view prefix, Version version) const {
  const Result<std::optional<Version>> old_version = read_marker(prefix);
  CIRRUS_RETURN_IF_ERROR(old_version);
  const std::string path = get_marker_path(prefix, version);
  if (!old_version->has_value()) {
    CIRRUS_RETURN_IF_ERROR(file_system_->open_file(path, OpenMode::truncate));
  } else if (**old_version < version) {
    CIRRUS_RETURN_IF_ERROR(file_system_->rename(get_marker_path(prefix, **old_version), path));
  }
  return file_system_->sync_directory(path_);
}

Result<std::optional<Version>> LogDirectory::read_trim_point() const {
  return read_marker(kTrimMarkerPrefix);
}

Result<std::optional<Version>> LogDirectory::read_reached_version() const {
  return read_marker(kEndMarkerPrefix);
}

Result<std::optional<Version>> LogDirectory::read_marker(std::string_view prefix) const {
  const Result<std::vector<uint64_t>> versions = list_numbers(prefix);
  CIRRUS_RETURN_IF_ERROR(versions);
  if (versions->empty()) return std::nullopt;
  return static_cast<Version>(versions->back());
}

// The temporary manifest is durable before any segment has content.
Result<bool> LogDirectory::is_recruitment_unfinished() const {
  const auto manifest = file_system_->open_file(get_temporary_manifest_path(), OpenMode::existing);
  if (manifest.is_ok()) return true;
  if (!manifest.has_error(ErrorCode::file_not_found)) return manifest.get_error();
  const Result<std::vector<uint64_t>> numbers = list_segments();
  CIRRUS_RETURN_IF_ERROR(numbers);
  for (const uint64_t number : *numbers) {
    const Result<std::unique_ptr<File>> segment = open_segment(number);
    CIRRUS_RETURN_IF_ERROR(segment);
    const Result<uint64_t> size = (*segment)->get_size();
    CIRRUS_RETURN_IF_ERROR(size);
    if (*size > 0) return false;
  }
  return true;
}

Status LogDirectory::write_manifest(const LogManifest& manifest) const {
  return write_record_file(*file_system_, get_manifest_path(), manifest);
}

Status LogDirectory::write_seal(const LogSeal& seal) const {
  return write_record_file(*file_system_, get_seal_path(), seal);
}

Result<LogSeal> LogDirectory::read_seal() const {
  return read_record_file<LogSeal>(*file_system_, get_seal_path());
}

Result<bool> LogDirectory::has_plain_values() const {
  const Result<std::vector<std::string>> names = file_system_->list_directory(path_);
  CIRRUS_RETURN_IF_ERROR(names);
  return std::ranges::count(*names, kPlainValuesFileName) > 0;
}

Result<LogManifest> LogDirectory::read_manifest() const {
  Result<LogManifest> manifest = read_record_file<LogManifest>(*file_system_, get_manifest_path());
  if (manifest.is_ok() && manifest->id != id_) {
    return make_error(ErrorCode::data_corrupt, "{} does not describe this log",
                      get_manifest_path());
  }
  return manifest;
}

LogDirectory LogDirectory::select_spill_files() const {
  LogDirectory directory = *this;
  directory.is_spill_ = true;
  return directory;
}

std::string_view LogDirectory::get_segment_prefix() const {
  return is_spill_ ? kSpillPrefix : kSegmentPrefix;
}

std::string LogDirectory::get_segment_path(uint64_t number) const {
  return fmt::format("{}/{}{:016x}", path_, get_segment_prefix(), number);
}

std::string LogDirectory::get_marker_path(std::string_view prefix, Version version) const {
  return fmt::format("{}/{}{:016x}", path_, prefix, version);
}

Result<std::shared_ptr<File>> LogDirectory::create_segment(uint64_t number) const {
  Result<std::unique_ptr<File>> file =
      file_system_->open_file(get_segment_path(number), OpenMode::truncate);
  CIRRUS_RETURN_IF_ERROR(file);
  CIRRUS_RETURN_IF_ERROR(file_system_->sync_directory(path_));
  return std::shared_ptr<File>(*std::move(file));
}

Result<std::unique_ptr<File>> LogDirectory::open_segment(uint64_t number) const {
  return file_system_->open_file(get_segment_path(number), OpenMode::existing);
}

Status LogDirectory::remove_segment(uint64_t number) const {
  CIRRUS_RETURN_IF_ERROR(file_system_->remove_recursively(get_segment_path(number)));
  return file_system_->sync_directory(path_);
}

Status LogDirectory::rename_segment(uint64_t old_number, uint64_t new_number) const {
  CIRRUS_RETURN_IF_ERROR(
      file_system_->rename(get_segment_path(old_number), get_segment_path(new_number)));
  return file_system_->sync_directory(path_);
}

Result<std::vector<uint64_t>> LogDirectory::list_segments() const {
  return list_numbers(get_segment_prefix());
}

Result<std::vector<uint64_t>> LogDirectory::list_numbers(std::string_view prefix) const {
  const Result<std::vector<std::string>> names = file_system_->list_directory(path_);
  CIRRUS_RETURN_IF_ERROR(names);
  std::vector<uint64_t> numbers;
  for (const std::string_view name : *names) {
    if (!name.starts_with(prefix)) continue;
    if (const auto number = parse_number(name.substr(prefix.size()))) {
      numbers.push_back(*number);
    }
  }
  return numbers;
}

Result<EntryPage> LogDirectory::read_entries(const ReadPlan& plan, const EntryQuery& query,
                                             size_t max_bytes) const {
  EntryPage page{.end_version = plan.end_version};
  size_t page_bytes = 0;
  for (const Extent& extent : plan.extents) {
    if (page_bytes >= max_bytes) {
      page.end_version = extent.previous_version;
      break;
    }
    const Result<std::unique_ptr<File>> file = open_segment(extent.segment_number);
    CIRRUS_RETURN_IF_ERROR(file);
    const size_t old_count = page.entries.size();
    const Status status =
        read_extent({**file, get_segment_key(extent.segment_number), get_readahead_bytes(extent)},
                    extent, query, page.entries);
    if (!status.is_ok()) return make_segment_error(extent.segment_number, status.get_error());
    for (size_t index = old_count; index < page.entries.size(); ++index) {
      page_bytes += sizeof(LogEntry) + page.entries[index].payload.size();
    }
  }
  return page;
}

FrameSequence LogDirectory::read_frames(const Extent& extent, size_t max_bytes,
                                        bool should_verify_chunks) const {
  const Result<std::unique_ptr<File>> file = open_segment(extent.segment_number);
  if (!file.is_ok()) return {.status = file.get_error()};
  FrameReader reader(**file, get_segment_key(extent.segment_number), get_readahead_bytes(extent));
  uint64_t offset = extent.begin_offset;
  Version version = extent.previous_version;
  const auto read_frame = [&]() -> Result<FrameInfo> {
    Result<FrameInfo> frame = read_next_frame(reader, extent, offset, version);
    if (frame.is_ok() && should_verify_chunks) CIRRUS_RETURN_IF_ERROR(reader.verify_chunks(*frame));
    return frame;
  };
  FrameSequence sequence;
  while (version < extent.last_version && offset - extent.begin_offset < max_bytes) {
    Result<FrameInfo> frame = read_frame();
    if (frame.has_error(ErrorCode::data_corrupt)) {
      reader.discard_cached_bytes();
      frame = read_frame();
    }
    if (!frame.is_ok()) {
      sequence.status = make_segment_error(extent.segment_number, frame.get_error());
      break;
    }
    offset = frame->end_offset;
    version = frame->directory.last_version;
    sequence.frames.push_back(*std::move(frame));
  }
  return sequence;
}

Error LogDirectory::make_segment_error(uint64_t number, const Error& error) const {
  return make_error(error.code, "{}: {}", get_segment_path(number), error.message);
}

}  // namespace cirrus::log_role
