#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "cli/command.h"
#include "node/node_identity.h"
#include "roles/coordinator/coordinator.h"
#include "runtime/real/posix_file_system.h"

namespace cirrus::cli {
namespace {

struct MoveOptions {
  std::string data_directory;
  std::string public_address;
};

// The node's user could not open files that root has replaced.
Status switch_to_node_user(const FileSystem& file_system) {
  const std::string path =
      fmt::format("{}/{}", file_system.get_access_path(), kCoordinatorFileName);
  struct stat attributes{};
  if (geteuid() != 0 || stat(path.c_str(), &attributes) != 0) return {};
  if (setegid(attributes.st_gid) == 0 && seteuid(attributes.st_uid) == 0) return {};
  return make_error(ErrorCode::io_error, "cannot become user {}, who owns the files in {}: {}",
                    attributes.st_uid, file_system.get_root_path(), describe_errno());
}

Status move_node(const MoveOptions& options) {
  const Result<Address> address = parse_address(options.public_address);
  CIRRUS_RETURN_IF_ERROR(address);
  PosixFileSystem file_system(std::filesystem::absolute(options.data_directory));
  CIRRUS_RETURN_IF_ERROR(file_system.create_and_lock_root());
  CIRRUS_RETURN_IF_ERROR(switch_to_node_user(file_system));
  const Result<node::NodeIdentity> identity = node::move_identity(file_system, *address);
  CIRRUS_RETURN_IF_ERROR(identity);
  fmt::print(
      "Node {:x} can now start at {} (move {}). The cluster then refuses its other copies.\n",
      identity->node_id, address->to_string(), identity->move_count);
  return {};
}

}  // namespace

void add_move_node_command(CommandSet& commands) {
  auto options = std::make_shared<MoveOptions>();
  CLI::App& command = commands.add("move-node", "Give a stopped node another address",
                                   [options] { return move_node(*options); });
  command.add_option("--data-directory", options->data_directory, "The node's data directory")
      ->required()
      ->check(CLI::ExistingDirectory);
  command
      .add_option("--public-address", options->public_address,
                  "HOST:PORT that peers and clients will use")
      ->required();
}

}  // namespace cirrus::cli
