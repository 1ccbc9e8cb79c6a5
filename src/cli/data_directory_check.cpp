#include "cli/data_directory_check.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>
#include <optional>
#include <tuple>

#include "node/node_identity.h"
#include "roles/coordinator/coordinator.h"
#include "runtime/ticks.h"

namespace cirrus::cli {
namespace {

// The device tells file systems apart on kernels that report no mount id.
using MountId = std::tuple<uint64_t, uint32_t, uint32_t>;

std::optional<MountId> find_mount_id(const std::string& path) {
  struct statx attributes{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_MNT_ID, &attributes) != 0) return std::nullopt;
  return MountId{attributes.stx_mnt_id, attributes.stx_dev_major, attributes.stx_dev_minor};
}

// An operator may keep other files in the directory, such as a cluster file that clients read.
bool is_node_entry(std::string_view name) {
  const std::string_view stem = name.substr(0, name.find('.'));
  return stem == "identity" || stem == kCoordinatorFileName || stem == "tenants" ||
         stem.starts_with("quarantine-") || std::ranges::count(node::kRoleDirectoryNames, stem) > 0;
}

}  // namespace

void restrict_file_modes(Runtime& runtime) {
  using std::filesystem::perms;
  FileSystem& file_system = runtime.get_disk().get_file_system();
  const Result<std::vector<std::string>> names = file_system.list_directory("");
  if (!names.is_ok()) return;
  for (const std::string& name : *names) {
    if (!is_node_entry(name)) continue;
    const std::string path = file_system.get_access_path() + "/" + name;
    std::error_code error;
    const perms mode = std::filesystem::status(path, error).permissions();
    const perms shared_bits = mode & (perms::group_all | perms::others_all);
    if (error || shared_bits == perms::none) continue;
    std::filesystem::permissions(path, mode & ~shared_bits, error);
    if (!error) continue;
    runtime.log(Severity::warning, "file_mode_unchanged", "other users can read {}/{}: {}",
                file_system.get_root_path(), name, error.message());
  }
}

// Quarantines, the free space and the ballast all assume one file system, and a late mount would
// split a role's files between two.
Status check_data_directory(FileSystem& file_system) {
  CIRRUS_RETURN_IF_ERROR(file_system.check_root_path());
  const std::string& root_path = file_system.get_access_path();
  const std::optional<MountId> root_id = find_mount_id(root_path);
  for (const char* name : node::kRoleDirectoryNames) {
    const std::optional<MountId> id = find_mount_id(root_path + "/" + name);
    if (!root_id.has_value() || !id.has_value() || id == root_id) continue;
    return make_error(ErrorCode::invalid_argument,
                      "{}/{} is on another mount than --data-directory. If it was mounted while "
                      "the node ran, unmount it; otherwise move its files to the volume of "
                      "--data-directory",
                      file_system.get_root_path(), name);
  }
  return {};
}

// The node's files stay those of the directory that it locked, but a restart would not find them.
Task<> exit_on_replaced_directory(Runtime& runtime) {
  constexpr Duration kCheckInterval = 500ms;
  Disk& disk = runtime.get_disk();
  while (true) {
    co_await sleep_until_tick(runtime, kCheckInterval);
    const Future<Status> check = disk.run(
        DiskLane::control,
        [&file_system = disk.get_file_system()] { return check_data_directory(file_system); });
    const Status& status = co_await check;
    if (!status.is_ok()) co_await runtime.terminate_process(status.get_error());
  }
}

}  // namespace cirrus::cli
