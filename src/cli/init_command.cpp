#include "cli/command.h"
#include "cli/lifetime_option.h"
#include "cli/secret_files.h"
#include "protocol/cluster_file.h"
#include "runtime/real/posix_file_system.h"

namespace cirrus::cli {
namespace {

struct InitOptions {
  std::string directory;
  std::string coordinators;
  std::string cluster_id;
  int64_t lifetime_seconds = 0;
};

constexpr std::string_view kInstructions = R"(Created the files of cluster {1} in {0}:
  cirruskv.cluster   for every node and client
  node.pem           secret; for every node
  administrator.pem  secret; for operators
  authority.pem      secret; issues credentials, so keep it off the nodes

Start a node at each coordinator's address:
  cirruskv server --cluster-file cirruskv.cluster --credential node.pem \
      --listen 0.0.0.0:PORT --public-address HOST:PORT --zone MACHINE --data-directory DIRECTORY
Then create the cluster:
  export FDB_CLUSTER_FILE={0}/cirruskv.cluster CIRRUSKV_CREDENTIAL={0}/administrator.pem
  cirruskv create
)";

Status initialize_directory(const InitOptions& options) {
  const std::string cluster_id =
      options.cluster_id.empty() ? make_cluster_id("cirruskv") : options.cluster_id;
  const Result<ClusterFile> cluster_file =
      parse_cluster_file(cluster_id + "@" + options.coordinators);
  CIRRUS_RETURN_IF_ERROR(cluster_file);

  std::error_code error;
  const std::filesystem::path directory = std::filesystem::absolute(options.directory, error);
  if (error) return make_error(ErrorCode::invalid_argument, "--directory is not a valid path");
  PosixFileSystem lock(directory);
  CIRRUS_RETURN_IF_ERROR(lock.create_and_lock_root());
  const std::filesystem::path cluster_file_path = directory / kClusterFileName;
  if (std::filesystem::exists(cluster_file_path, error)) {
    return make_error(ErrorCode::invalid_argument, "{} exists; choose another --directory",
                      cluster_file_path.string());
  }
  CIRRUS_RETURN_IF_ERROR(create_cluster_secrets(directory, cluster_id,
                                                std::chrono::seconds(options.lifetime_seconds)));
  CIRRUS_RETURN_IF_ERROR(write_cluster_file(cluster_file_path, *cluster_file));
  fmt::print(kInstructions, directory.string(), cluster_id);
  fmt::print("The credentials are valid for {}.\n", describe_duration(options.lifetime_seconds));
  return {};
}

}  // namespace

void add_init_command(CommandSet& commands) {
  auto options = std::make_shared<InitOptions>();
  CLI::App& command = commands.add("init", "Write the cluster file and secrets of a new cluster",
                                   [options] { return initialize_directory(*options); });
  command.add_option("--directory", options->directory, "Receives the files")->required();
  command
      .add_option("--coordinators", options->coordinators,
                  "HOST:PORT,HOST:PORT,... of the first nodes, one per machine")
      ->required();
  command.add_option("--cluster-id", options->cluster_id, "By default random");
  add_lifetime_option(command, options->lifetime_seconds);
}

}  // namespace cirrus::cli
