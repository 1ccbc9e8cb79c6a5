#include "roles/storage/conversion/engine_files.h"

#include <algorithm>
#include <array>

#include "roles/storage/conversion/conversion_format.h"
#include "roles/storage/engine_selection.h"
#include "roles/storage/persistence/plain_values.h"

namespace cirrus::conversion {
namespace {

bool is_target_file(std::string_view name) {
  return name.starts_with("manifest-") || name.ends_with(".table");
}

std::string join_path(std::string_view directory, std::string_view name) {
  return fmt::format("{}/{}", directory, name);
}

}  // namespace

bool is_source_file(std::string_view name) {
  static constexpr std::array<std::string_view, 10> kPrefixes = {
      kSourceManifestName, kBatchFileName, kStartMarkerName, "IDENTITY",          "LOCK", "LOG",
      "MANIFEST-",         "OPTIONS-",     "original-",      kPlainValuesFileName};
  static constexpr std::array<std::string_view, 4> kSuffixes = {".sst", ".log", ".dbtmp",
                                                                ".ingest"};
  return std::ranges::any_of(kPrefixes, [name](auto prefix) { return name.starts_with(prefix); }) ||
         std::ranges::any_of(kSuffixes, [name](auto suffix) { return name.ends_with(suffix); });
}

uint64_t count_table_bytes(FileSystem& file_system, const std::string& directory) {
  const Result<std::vector<std::string>> names = file_system.list_directory(directory);
  if (!names.is_ok()) return 0;
  uint64_t byte_count = 0;
  for (const std::string& name : *names) {
    if (!is_engine_table_path(name)) continue;
    const auto file = file_system.open_file(join_path(directory, name), OpenMode::existing);
    if (!file.is_ok()) continue;
    if (const Result<uint64_t> size = (*file)->get_size(); size.is_ok()) byte_count += *size;
  }
  return byte_count;
}

void remove_start_marker(FileSystem& file_system, const std::string& directory) {
  static_cast<void>(file_system.remove_recursively(join_path(directory, kStartMarkerName)));
}

Status prepare_target_files(FileSystem& file_system, const std::string& directory) {
  CIRRUS_RETURN_IF_ERROR(
      file_system.open_file(join_path(directory, kStartMarkerName), OpenMode::truncate));
  const Result<std::vector<std::string>> names = file_system.list_directory(directory);
  CIRRUS_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    if (!is_target_file(name)) continue;
    CIRRUS_RETURN_IF_ERROR(file_system.remove_recursively(join_path(directory, name)));
  }
  return file_system.sync_directory(directory);
}

Result<bool> SourceFileRemover::remove_next_file() {
  if (!remaining_names_.has_value()) {
    CIRRUS_RETURN_IF_ERROR(
        file_system_.remove_recursively(join_path(directory_, kSourceManifestName)));
    const Status status = file_system_.sync_directory(directory_);
    if (status.has_error(ErrorCode::disk_full)) return false;
    CIRRUS_RETURN_IF_ERROR(status);
    Result<std::vector<std::string>> names = file_system_.list_directory(directory_);
    CIRRUS_RETURN_IF_ERROR(names);
    std::erase_if(*names, std::not_fn(is_source_file));
    remaining_names_ = *std::move(names);
    return true;
  }
  if (remaining_names_->empty()) return false;
  CIRRUS_RETURN_IF_ERROR(
      file_system_.remove_recursively(join_path(directory_, remaining_names_->back())));
  remaining_names_->pop_back();
  return true;
}

// An engine creates the directory of its checkpoint itself.
Status add_target_checkpoint(FileSystem& file_system, Engine& target,
                             const std::string& directory) {
  const std::string staging_directory = join_path(directory, "target");
  CIRRUS_RETURN_IF_ERROR(target.create_checkpoint(staging_directory));
  const Result<std::vector<std::string>> names = file_system.list_directory(staging_directory);
  CIRRUS_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    CIRRUS_RETURN_IF_ERROR(
        file_system.rename(join_path(staging_directory, name), join_path(directory, name)));
  }
  CIRRUS_RETURN_IF_ERROR(file_system.remove_recursively(staging_directory));
  return file_system.sync_directory(directory);
}

}  // namespace cirrus::conversion
