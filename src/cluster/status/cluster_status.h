#pragma once

// The state of a cluster as an outside observer sees it, for tools and tests.

#include <optional>
#include <string>
#include <vector>

#include "cluster/status/fault_tolerance.h"
#include "protocol/cluster_file.h"
#include "protocol/controller_messages.h"
#include "protocol/rate_limiter_messages.h"
#include "protocol/tenant_messages.h"
#include "rpc/transport.h"

namespace cirrus {

struct StatusOptions {
  // Whether to ask every node for its metrics and a current report. Otherwise the reports are those
  // of the last heartbeats.
  bool include_metrics = false;
  // Bounds each of the few consecutive steps. A read version may take three times as long.
  Duration request_timeout = 1s;
  // Further nodes to ask when no controller answers.
  std::vector<Address> known_addresses;
  // Whether to have the storage nodes measure the largest tenants.
  bool include_largest_tenants = false;
  // See DescribeLoadRequest.
  Duration load_window = 2s;
};

struct ObservedNode : NodeStatus {
  std::vector<RoleMetrics> metrics;
};

struct ClusterStatus {
  // A proxy issued a read version, every shard has a live replica, and no recovery has ended the
  // generation.
  bool is_available = false;
  // Every shard, every retained log and the current cluster state are on the disks of live nodes in
  // `replica_count` zones, spread over the availability zones as well as the nodes permit, and
  // every coordinator can vote.
  bool is_fully_replicated = false;
  std::vector<ServiceRequirement> requirements;   // Complete if the cluster is available.
  std::optional<FaultTolerance> fault_tolerance;  // Absent unless the cluster is available.
  // One sentence for each cause of unavailability, missing redundancy or other degradation.
  std::vector<std::string> problems;

  // Set if the cluster refuses the observer's credential, in which case its state is unknown.
  std::optional<Error> refusal;

  // Absent if no controller answered. Its `nodes` and `view` are moved to the members below.
  std::optional<ControllerStatus> controller;
  std::optional<ClusterView> view;  // The newest one found.
  std::vector<ObservedNode> nodes;  // In address order.
  DescribeLoadReply load;           // Empty if the rate limiter did not answer.
  std::vector<TenantSize> largest_tenants;

  GenerationId get_generation() const { return view ? view->get_generation().id : 0; }
  bool is_recovering() const {
    return controller && controller->recovery.phase != RecoveryPhase::complete;
  }
  const ObservedNode* find_node(NodeId node) const;
  // A recently committed version. Requires: `view` and `controller` are set.
  Version get_committed_version() const;
  // How long the view's maintenance still lasts; 0 if there is none, or no controller.
  int64_t get_maintenance_seconds() const;
};

// Asks the controller or, in an outage, the coordinators' nodes and every node that they know of.
Task<ClusterStatus> fetch_cluster_status(rpc::Transport& transport, ClusterFile cluster_file,
                                         StatusOptions options = {});

// The controller's own judgment, which assumes that its last complete generation is current.
ClusterStatus assess_controller_status(ControllerStatus controller);

// Returns the distinct roles that `node` runs, in the order of RoleKind. A log counts only in the
// current generation, and storage only in a team.
std::vector<RoleKind> get_active_roles(const ClusterStatus& status, const ObservedNode& node);

}  // namespace cirrus
