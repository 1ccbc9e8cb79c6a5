#pragma once

// How every command reaches a cluster.

#include <functional>
#include <string>

#include "cluster/register/controller_discovery.h"
#include "cluster/status/cluster_status.h"
#include "protocol/cluster_file.h"
#include "rpc/transport.h"

namespace CLI {
class App;
}

namespace cirrus::cli {

struct ConnectionOptions {
  std::string cluster_file_path;
  std::string credential_path;            // Empty for a cluster without TLS.
  bool requires_current_servers = false;  // Set by the commands that start a history.
};

// Adds --cluster-file and --credential, which default to the environment variables
// FDB_CLUSTER_FILE and CIRRUSKV_CREDENTIAL.
void add_connection_options(CLI::App& command, ConnectionOptions& options);

struct ConnectionSettings {
  ClusterFile cluster_file;
  rpc::TransportOptions transport;
  // For a Database. Writes new coordinators to the operator's cluster file, which would otherwise
  // stop working once the machines that it names have been replaced.
  ControllerDiscovery::ChangeCallback on_cluster_file_change;
};

// Reads the files that `options` names. For commands that run event loops of their own.
Result<ConnectionSettings> load_connection_settings(const ConnectionOptions& options);

// Writes the cluster file and its incarnation after a forced change of the coordinators.
Status write_forced_cluster_file(const std::string& path, const ClusterFile& cluster_file);

struct ClusterSession {
  Runtime& runtime;
  rpc::Transport& transport;
  ControllerDiscovery& discovery;
  const ConnectionSettings& settings;
};

// Also follows a change of the coordinators.
Task<ClusterStatus> fetch_status(ClusterSession& session, StatusOptions options = {});

using SessionFunction = std::function<Task<Status>(ClusterSession&)>;

// Runs the task that `function` returns on a new event loop, on the calling thread.
Status run_with_cluster(const ConnectionOptions& options, const SessionFunction& function);

}  // namespace cirrus::cli
