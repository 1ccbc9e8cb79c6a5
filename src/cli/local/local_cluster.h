#pragma once

#include <string>
#include <vector>

#include "cli/local/local_layout.h"
#include "protocol/cluster_state.h"

namespace cirrus::cli {

struct LocalStartOptions {
  std::string directory;
  LayoutRequest layout;
  ClusterConfiguration configuration;  // Applies to a new cluster only.
  // Further arguments of `cirruskv server`. If empty, those of the previous start apply.
  std::vector<std::string> server_arguments;
  double timeout_seconds = 120;
};

// Starts the nodes that are down, creates the cluster if it is new, and waits for a commit.
Status start_local_cluster(const LocalStartOptions& options);

Status stop_local_cluster(const std::string& directory_name);

}  // namespace cirrus::cli
