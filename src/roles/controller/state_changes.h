#pragma once

// The changes that the controller makes to the value of the register.

#include "cluster/status/cluster_status.h"
#include "protocol/controller_messages.h"
#include "roles/controller/node_registry.h"

namespace cirrus::controller {

// Returns a version above every version that the previous generation may have granted, and above
// the expiry of every commit that it may have accepted. Unless `kind` is lossless, it also skips
// the versions that a lost history may have used.
Version draw_start_version(Version recovery_version, const VersionLimits& limits, RecoveryKind kind,
                           Random& random);

// Also records the generation's timeline and jump, and drops those that no reader needs. Suspends
// all teams unless `kind` is lossless.
void append_generation(ClusterState& state, Generation generation,
                       RecoveryKind kind = RecoveryKind::lossless);

// Records the moves of nodes, and the current address of each log.
void update_addresses(ClusterState& state, const NodeRegistry& registry);

// Fails with invalid_argument.
Status check_configure_request(const ConfigureRequest& request,
                               const ClusterConfiguration& configuration);

// Ignores a request for another version of the configuration.
void apply_configure_request(const ConfigureRequest& request, ClusterConfiguration& configuration);

// Applies or refuses a request for the version of `configuration`, and records that outcome. Either
// uses up the version, so a refused request never applies later. Ignores every other request.
Status decide_configure_request(ConfigureRequest request, const ClusterStatus& status,
                                ClusterConfiguration& configuration);

bool is_request_expired(const ConfigureRequest& request, const ControllerTime& now);

// Whether the request begins or extends a maintenance.
bool begins_maintenance(const ConfigureRequest& request);

// Whether the request can neither be judged nor take effect during a recovery.
bool needs_running_generation(const ConfigureRequest& request);

// Whether `configuration` shows that the request has applied, or that it only reads.
bool is_request_in_effect(const ConfigureRequest& request,
                          const ClusterConfiguration& configuration);

// Adds `nodes` to the drained nodes. A node that was not drained is not retired afterwards.
void mark_nodes_drained(const std::vector<NodeId>& nodes, ClusterConfiguration& configuration);

}  // namespace cirrus::controller
