#pragma once

// Files that the node no longer uses, but that may be the last copy of some data. Only an operator
// deletes them. The functions with a FileSystem block.

#include <algorithm>

#include "runtime/file_system.h"

namespace cirrus {

inline constexpr std::string_view kQuarantinePrefix = "quarantine-";

inline std::string get_quarantine_name(uint64_t id) {
  return fmt::format("{}{:x}", kQuarantinePrefix, id);
}

// Renames the directory `path` to `quarantine-<id>` in the data directory. A repeated restore
// repeats an id, which then gets a suffix. The call may be repeated after disk_full.
inline Status quarantine_directory(FileSystem& file_system, const std::string& path, uint64_t id) {
  const Result<std::vector<std::string>> names = file_system.list_directory("");
  CIRRUS_RETURN_IF_ERROR(names);
  std::string name = get_quarantine_name(id);
  const bool may_be_repeated = std::ranges::count(*names, name) > 0;
  for (size_t number = 2; std::ranges::count(*names, name) > 0; ++number) {
    name = fmt::format("{}-{}", get_quarantine_name(id), number);
  }
  const Status renamed = file_system.rename(path, name);
  if (!may_be_repeated || !renamed.has_error(ErrorCode::file_not_found)) {
    CIRRUS_RETURN_IF_ERROR(renamed);
  }
  return file_system.sync_directory("");
}

inline Result<uint32_t> count_quarantined_directories(FileSystem& file_system) {
  const Result<std::vector<std::string>> names = file_system.list_directory("");
  CIRRUS_RETURN_IF_ERROR(names);
  return static_cast<uint32_t>(std::ranges::count_if(
      *names, [](const std::string& name) { return name.starts_with(kQuarantinePrefix); }));
}

}  // namespace cirrus
