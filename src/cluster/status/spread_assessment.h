#pragma once

// Compares the placement of a cluster with the rules of placement_policy.h.

#include "cluster/status/cluster_status.h"

namespace cirrus {

// Reports missing or contradictory labels, the availability zones that are down, repairs that lack
// space, and each set of replicas that the live nodes could spread better. Such a set clears
// `is_fully_replicated`. Requires: a view and a controller.
void assess_spread(ClusterStatus& status);

// What has to be added before another team forms.
struct TeamShortage {
  // With as many storage nodes as the largest zone has.
  size_t machine_count = 0;
  // Those with room for a member that no spare provides.
  std::vector<std::string> availability_zones;
};

// Requires: a view and a controller.
TeamShortage compute_team_shortage(const ClusterStatus& status);

}  // namespace cirrus
