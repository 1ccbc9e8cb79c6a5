#pragma once

// The changes to the register that carry each drain to its end, with or without a waiting command.

#include "cluster/status/cluster_status.h"
#include "roles/controller/node_registry.h"

namespace cirrus::controller {

// Updates `state.unused_data_holders`, so that such data also blocks the drain of a dead node.
void record_orphaned_data(const NodeRegistry& registry, ClusterState& state);

// Adds to `state.unused_data_holders` the members of each team that has no live copy while a
// salvage is pending. The salvage strands their copies, and they cannot report that.
void record_absent_teams(const Metadata& metadata, const NodeRegistry& registry,
                         ClusterState& state);

// Adds to `state.unused_data_holders` the team members, logs and coordinators that are absent
// after a recovery that may have lost commits, which their disks may hold. `position` is that of
// `metadata`. Requires: reconcile_team_suspension() has not yet seen this `position`.
void record_unseen_members(const Metadata& metadata, Version position, const NodeRegistry& registry,
                           ClusterState& state);

// Updates `state.drained_node_locations`.
void record_drained_nodes(const std::vector<ObservedNode>& nodes, ClusterState& state);

// Updates `state.zone_representatives`.
void record_zones(const NodeRegistry& registry, ClusterState& state);

bool has_unfinished_drain(const ClusterConfiguration& configuration);

// Drains the nodes that have appeared in the target of an unfinished drain.
void extend_drains(const ClusterStatus& status, ClusterConfiguration& configuration);

// Retires the drained nodes without a blocker, and ends each drain whose nodes are all retired.
// Requires: no drained node can gain a log, a team or a vote that `status` does not show.
void finish_drains(const ClusterStatus& status, ClusterConfiguration& configuration);

}  // namespace cirrus::controller
