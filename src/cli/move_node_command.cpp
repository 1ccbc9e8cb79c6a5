#include <filesystem>

#include "cli/command.h"
#include "cli/offline_directory.h"
#include "node/node_identity.h"

namespace cirrus::cli {
namespace {

struct MoveOptions {
  std::string data_directory;
  std::string public_address;
};

Status move_node(const MoveOptions& options) {
  const Result<Address> address = parse_address(options.public_address);
  CIRRUS_RETURN_IF_ERROR(address);
  PosixFileSystem file_system(std::filesystem::absolute(options.data_directory));
  CIRRUS_RETURN_IF_ERROR(lock_offline_directory(file_system));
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
