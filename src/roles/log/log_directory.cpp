#include "roles/log/log_directory.h"

#include <charconv>

#include "runtime/record_file.h"

template <>
inline constexpr uint32_t cirrus::kFormat1FieldCount<cirrus::log_role::LogId> = 2;
template <>
inline constexpr uint32_t cirrus::kFormat1FieldCount<cirrus::log_role::LogManifest> = 3;

namespace cirrus::log_role {
namespace {

constexpr const char* kLogsPath = "logs";
constexpr std::string_view kSegmentPrefix = "segment-";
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

Status read_extent(FrameReader reader, const Extent& extent, const EntryQuery& query,
                   std::vector<LogEntry>& entries) {
  for (uint64_t offset = extent.begin_offset; offset < extent.end_offset;) {
    const Result<std::optional<FrameInfo>> found = reader.read_frame_info(offset);
    CIRRUS_RETURN_IF_ERROR(found);
    if (!found->has_value()) {
      return make_error(ErrorCode::data_corrupt, "no valid frame is at offset {}", offset);
    }
    const FrameInfo& frame = **found;
    if (frame.directory.previous_version >= query.end_version) break;
    if (frame.directory.last_version > query.position) {
      CIRRUS_RETURN_IF_ERROR(reader.read_entries(frame, query, entries));
    }
    offset = frame.end_offset;
  }
  return {};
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
  }
  return ids;
}

bool LogDirectory::has_free_space(uint64_t byte_count) const {
  const Result<DiskSpace> space = file_system_->get_space();
  return space.is_ok() && space->available_bytes >= byte_count;
}

Status LogDirectory::create() const {
  CIRRUS_RETURN_IF_ERROR(file_system_->create_directory(path_));
  return file_system_->sync_directory(kLogsPath);
}

// The manifest goes first, so that a crash cannot leave a log with some of its segments.
Status LogDirectory::remove() const {
  CIRRUS_RETURN_IF_ERROR(file_system_->remove_recursively(get_manifest_path()));
  CIRRUS_RETURN_IF_ERROR(file_system_->sync_directory(path_));
  CIRRUS_RETURN_IF_ERROR(file_system_->remove_recursively(path_));
  return file_system_->sync_directory(kLogsPath);
}

Status LogDirectory::write_manifest(const LogManifest& manifest) const {
  return write_record_file(*file_system_, get_manifest_path(), manifest);
}

Result<LogManifest> LogDirectory::read_manifest() const {
  Result<LogManifest> manifest = read_record_file<LogManifest>(*file_system_, get_manifest_path());
  if (manifest.is_ok() && manifest->id != id_) {
    return make_error(ErrorCode::data_corrupt, "{} does not describe this log",
                      get_manifest_path());
  }
  return manifest;
}

std::string LogDirectory::get_segment_path(uint64_t number) const {
  return fmt::format("{}/{}{:016x}", path_, kSegmentPrefix, number);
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
  const Result<std::vector<std::string>> names = file_system_->list_directory(path_);
  CIRRUS_RETURN_IF_ERROR(names);
  std::vector<uint64_t> numbers;
  for (const std::string_view name : *names) {
    if (!name.starts_with(kSegmentPrefix)) continue;
    if (const auto number = parse_number(name.substr(kSegmentPrefix.size()))) {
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
    const size_t readahead_bytes =
        std::min<size_t>(kReadaheadBytes, extent.end_offset - extent.begin_offset);
    const Status status =
        read_extent({**file, get_segment_key(extent.segment_number), readahead_bytes}, extent,
                    query, page.entries);
    if (!status.is_ok()) {
      return make_error(status.get_error().code, "{}: {}", get_segment_path(extent.segment_number),
                        status.get_error().message);
    }
    for (size_t index = old_count; index < page.entries.size(); ++index) {
      page_bytes += sizeof(LogEntry) + page.entries[index].payload.size();
    }
  }
  return page;
}

}  // namespace cirrus::log_role
