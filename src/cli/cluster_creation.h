#pragma once

#include "cli/connection.h"
#include "protocol/cluster_state.h"

namespace CLI {
class App;
}

namespace cirrus::cli {

// Adds the options for the replica count and the role counts.
void add_configuration_options(CLI::App& command, ClusterConfiguration& configuration);

// Creates the cluster, and waits up to `timeout` for its coordinators to start.
Task<Status> create_cluster_when_ready(ClusterSession& session, ClusterConfiguration configuration,
                                       Duration timeout);

}  // namespace cirrus::cli
