#pragma once

// The changes that the controller makes to the value of the register.

#include "protocol/controller_messages.h"
#include "roles/controller/node_registry.h"

namespace cirrus::controller {

// Returns a version above every version that the previous generation may have granted, and above
// the expiry of every commit that it may have accepted.
Version compute_start_version(Version recovery_version, const VersionLimits& limits);

// Also records the generation's jump, and drops the jumps that no retention reaches.
void append_generation(ClusterState& state, Generation generation);

void update_log_addresses(ClusterState& state, const NodeRegistry& registry);

// Fails with invalid_argument.
Status check_configure_request(const ConfigureRequest& request,
                               const ClusterConfiguration& configuration);

// Ignores a request for another version of the configuration.
void apply_configure_request(const ConfigureRequest& request, ClusterConfiguration& configuration);

// Whether `configuration` has the requested values, and refuses every request that is as old.
bool is_request_in_effect(const ConfigureRequest& request,
                          const ClusterConfiguration& configuration);

}  // namespace cirrus::controller
