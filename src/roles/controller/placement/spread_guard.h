#pragma once

// A log group is *confined* if one availability zone holds all its replicas. The loss of that
// availability zone would lose commits, and a controller inside it cannot tell its own link fault
// from the failure of all other log nodes. So only the coordinators' evidence permits such a group.

#include <string>

#include "roles/controller/controller_context.h"

namespace cirrus::controller {

// Returns the availability zone that holds all replicas of `group`, if there are several.
std::optional<std::string> find_confining_availability_zone(const LogGroup& group);

// Whether the node would accept a log, by its own report could run one, and is not unreachable.
bool is_usable_for_log(const NodeRegistry& registry, const ClusterConfiguration& configuration,
                       const NodeRecord& record);

// Whether a group must have a replica outside `availability_zone`, if `log_nodes` are the usable
// ones. It need not if the availability zone holds a majority of the coordinators, or if the other
// log nodes are in one zone: no cluster then serves without it, and a fault of that zone must not
// stop the commits.
bool must_spread_beyond(const NodeRegistry& registry, const std::string& availability_zone,
                        std::span<const NodeInfo> log_nodes);

// Fails with unavailable if one of `groups` is confined, unless a majority of the coordinators is
// alive and confirms that it need not spread.
Task<Status> check_log_spread(ControllerContext context, std::vector<LogGroup> groups);

// Records the log nodes that lack a link to or from the controller in two consecutive checks, while
// a majority of the coordinators has both and sends punctual heartbeats. The fault is then not in
// the link of the controller's availability zone. Never returns.
Task<> monitor_log_links(ControllerContext context);

}  // namespace cirrus::controller
