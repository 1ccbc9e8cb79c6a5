#pragma once

// When nodes may be stopped: for good after a drain, or for a time under maintenance. The
// controller decides by these rules, and the commands explain its decisions by them.

#include "cluster/status/cluster_status.h"

namespace cirrus {

// The logs retain the stream of a dead storage node for no longer.
inline constexpr int64_t kMaxMaintenanceSeconds = 3600;

// For example "zone 'rack-7'". An address is called `address_kind`.
std::string describe_target(const DrainTarget& target, std::string_view address_kind = "address");

inline DrainTarget get_target(const Maintenance& maintenance) {
  return {.zone = maintenance.zone, .availability_zone = maintenance.availability_zone};
}

bool contains_node(const std::vector<DrainTarget>& targets, const NodeInfo& node);

// Returns the nodes of `targets` that `status` lists, or that the register names as holders of
// orphaned data or as representatives of their zones.
std::vector<NodeInfo> select_nodes(const ClusterStatus& status,
                                   const std::vector<DrainTarget>& targets);

// Adds to select_nodes() the drained nodes of each target without another node, so that a drain can
// be repeated. It adds none after a recovery that may have lost commits, and with them the record
// of a later node at the same address.
std::vector<NodeInfo> select_nodes_to_drain(const ClusterStatus& status,
                                            const std::vector<DrainTarget>& targets);

// Adds to select_nodes() the drained nodes of `targets` that only the register knows.
std::vector<NodeInfo> select_nodes_to_undrain(const ClusterStatus& status,
                                              const std::vector<DrainTarget>& targets);

// Whether the node's report shows the current contents of its disk.
bool can_inspect_disk(const ClusterStatus& status, NodeId node);

// Returns the role assignments and the data that keep the drain of `node` from finishing. An empty
// result describes one moment; only the disk of a retired node stays safe to wipe.
std::vector<std::string> find_drain_blockers(const ClusterStatus& status, NodeId node);

// Fails with operation_failed if a zone or host in `targets` may have nodes that the cluster does
// not know and that hold the last copy of lost commits. `nodes` are the known nodes of `targets`.
Status check_targets_are_known(const History& history, const std::vector<DrainTarget>& targets,
                               const std::vector<NodeInfo>& nodes);

// Fails with operation_failed unless the cluster serves without the zone or availability zone
// `target`. A cluster without a spare zone gets one zone approved, if all other replicas are
// usable.
Result<StopApproval> check_service_without(const ClusterStatus& status, const DrainTarget& target);

// The sentence for an approval with `pauses_transactions`.
inline constexpr std::string_view kPauseWarning =
    "Transactions pause while the zone is down, because the cluster has no spare zone.";

// Whether `current` lasts, and has the target of `requested`.
bool is_maintenance_extended(const ClusterStatus& status, const Maintenance& current,
                             const Maintenance& requested);

// Fails with invalid_argument or operation_failed unless `requested` may replace
// `current`. Success implies that `status` has a view and a controller.
Status check_zone_may_stop(const ClusterStatus& status, const Maintenance& current,
                           const Maintenance& requested);

// Fails with operation_failed unless the zone of `node` may stop for a restart.
Result<StopApproval> check_node_may_stop(const ClusterStatus& status, const NodeInfo& node);

}  // namespace cirrus
