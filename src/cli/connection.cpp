#include "cli/connection.h"

#include <CLI/CLI.hpp>

#include "runtime/real/real_runtime.h"

namespace cirrus::cli {

void add_connection_options(CLI::App& command, ConnectionOptions& options) {
  command.add_option("-C,--cluster-file", options.cluster_file_path, "The cluster file")
      ->envname("FDB_CLUSTER_FILE")
      ->required();
}

Result<ConnectionSettings> load_connection_settings(const ConnectionOptions& options) {
  Result<ClusterFile> cluster_file = read_cluster_file(options.cluster_file_path);
  CIRRUS_RETURN_IF_ERROR(cluster_file);
  ConnectionSettings settings{.cluster_file = *std::move(cluster_file)};
  settings.transport.cluster_id = settings.cluster_file.cluster_id;
  return settings;
}

Status run_with_cluster(const ConnectionOptions& options, const SessionFunction& function) {
  const Result<ConnectionSettings> settings = load_connection_settings(options);
  CIRRUS_RETURN_IF_ERROR(settings);
  RealRuntime runtime;
  runtime.set_minimum_severity(Severity::error);
  rpc::Transport transport(runtime, settings->transport);
  ControllerDiscovery discovery(transport, settings->cluster_file);
  ClusterSession session{runtime, transport, discovery, *settings};
  return runtime.run(function(session));
}

}  // namespace cirrus::cli
