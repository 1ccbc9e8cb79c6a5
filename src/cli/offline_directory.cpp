#include "cli/offline_directory.h"

#include <sys/stat.h>
#include <unistd.h>

#include "roles/coordinator/coordinator.h"

namespace cirrus::cli {

Status lock_offline_directory(PosixFileSystem& file_system) {
  CIRRUS_RETURN_IF_ERROR(file_system.create_and_lock_root());
  const std::string path =
      fmt::format("{}/{}", file_system.get_access_path(), kCoordinatorFileName);
  struct stat attributes{};
  if (geteuid() != 0 || stat(path.c_str(), &attributes) != 0) return {};
  if (setegid(attributes.st_gid) == 0 && seteuid(attributes.st_uid) == 0) return {};
  return make_error(ErrorCode::io_error, "cannot become user {}, who owns the files in {}: {}",
                    attributes.st_uid, file_system.get_root_path(), describe_errno());
}

}  // namespace cirrus::cli
