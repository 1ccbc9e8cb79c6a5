#include "roles/storage/persistence/plain_values.h"

#include <algorithm>

namespace cirrus::storage {

Status mark_plain_values(FileSystem& file_system, const std::string& directory, bool is_plain) {
  const Result<std::vector<std::string>> names = file_system.list_directory(directory);
  // The entry may be a file, such as an operator's archive of a directory.
  if (!names.is_ok() && file_system.open_file(directory, OpenMode::existing).is_ok()) return {};
  CIRRUS_RETURN_IF_ERROR(names);
  const auto is_data_file = [](const std::string& name) {
    return name == "CURRENT" || name.starts_with("segment-");
  };
  if (std::ranges::any_of(*names, is_data_file)) {
    const std::string path = fmt::format("{}/{}", directory, kPlainValuesFileName);
    CIRRUS_RETURN_IF_ERROR(is_plain ? file_system.open_file(path, OpenMode::truncate).to_status()
                                    : file_system.remove_recursively(path));
    return file_system.sync_directory(directory);
  }
  for (const std::string& name : *names) {
    const bool is_role_data = name.starts_with("engine-") || directory.ends_with("logs");
    if (!is_role_data && name != "storage" && name != "logs" && !name.starts_with("quarantine-")) {
      continue;
    }
    CIRRUS_RETURN_IF_ERROR(mark_plain_values(
        file_system, directory.empty() ? name : fmt::format("{}/{}", directory, name), is_plain));
  }
  return {};
}

Result<bool> has_plain_values(FileSystem& file_system, const std::string& engine_directory) {
  const Result<std::vector<std::string>> names = file_system.list_directory(engine_directory);
  CIRRUS_RETURN_IF_ERROR(names);
  return std::ranges::count(*names, kPlainValuesFileName) > 0;
}

}  // namespace cirrus::storage
