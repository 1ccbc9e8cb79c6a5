#include "cli/cluster_creation.h"
#include "cli/command.h"
#include "cli/local/local_cluster.h"

namespace cirrus::cli {
namespace {

constexpr uint32_t kMaxNodeCount = 1000;

void add_start_command(CommandSet& commands) {
  auto options = std::make_shared<LocalStartOptions>();
  CLI::App& command =
      commands.add("start", "Start the nodes that are down, and wait until commits succeed",
                   [options] { return start_local_cluster(*options); });
  command.add_option("--directory", options->directory, "Holds the data, logs and cluster file")
      ->required();
  LayoutRequest& layout = options->layout;
  command.add_option("--base-port", layout.base_port, "The first node's port; by default 4500")
      ->check(CLI::Range(1, UINT16_MAX));
  command
      .add_option("--metrics-base-port", layout.metrics_base_port,
                  "The first node's port for /metrics and /health; by default none")
      ->check(CLI::Range(1, UINT16_MAX));
  command.add_flag("--tls", layout.uses_tls,
                   "Create credentials in the directory, and require them");
  const CLI::Range count_range(0U, kMaxNodeCount);
  command.add_option("--stateless-nodes", layout.stateless_count, "By default 5")
      ->check(count_range);
  command.add_option("--log-nodes", layout.log_count, "By default 5, of which 2 are spares")
      ->check(count_range);
  command
      .add_option("--storage-nodes", layout.storage_count, "By default 8, of which 2 are spares")
      ->check(count_range);
  command
      .add_option("--combined-nodes", layout.combined_count,
                  "Nodes that accept every role; the other counts then default to 0")
      ->check(count_range);
  command
      .add_option("--availability-zones", layout.availability_zone_count,
                  "Spread the nodes of each kind over az-0, az-1, ...; the default counts then "
                  "rise to a multiple of it")
      ->check(CLI::Range(1, 16));
  add_configuration_options(command, options->configuration);
  command.add_option("--timeout", options->timeout_seconds, "Seconds to wait; by default 120")
      ->check(CLI::Range(0.0, 86400.0));
  command.add_option("server-arguments", options->server_arguments,
                     "After --, further arguments for each `cirruskv server`, such as --memory");
}

}  // namespace

void add_local_command(CommandSet& commands) {
  CommandSet local = commands.add_group("local", "Run a cluster on this machine");
  add_start_command(local);

  auto directory = std::make_shared<std::string>();
  local
      .add("stop", "Stop the nodes and keep the data",
           [directory] { return stop_local_cluster(*directory); })
      .add_option("--directory", *directory, "The directory given to `local start`")
      ->required();
}

}  // namespace cirrus::cli
