#pragma once

// Conclusions from a ClusterStatus.

#include "cluster/status/cluster_status.h"

namespace cirrus {

// Something that a view asks of a node.
struct RoleAssignment {
  NodeInfo node;
  RoleKind kind = RoleKind::log;
  bool is_current = true;  // False for the log of an earlier generation.
};

std::vector<RoleAssignment> list_role_assignments(const ClusterView& view);

// Sets `is_available`, `is_fully_replicated`, `requirements` and `fault_tolerance`, and appends to
// `problems`. `probe_status` is the outcome of a request for a read version.
void assess_health(ClusterStatus& status, const Status& probe_status);

}  // namespace cirrus
