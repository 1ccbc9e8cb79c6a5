#pragma once

// A ping often passes a lossy link, but the heartbeats of all nodes behind it are often late. An
// availability zone is *late* if that has just been true of most of its zones, and of at least two.

#include "roles/controller/controller_context.h"

namespace cirrus::controller {

// Whether the node's heartbeats have recently had no gap.
bool is_punctual(const NodeRegistry& registry, const NodeRecord& record);

// Suspects the only late availability zone, if the controller and all roles can do without it.
void suspect_late_availability_zone(const ControllerContext& context);

// Whether all nodes without punctual heartbeats are in one other availability zone, which neither
// the majority of the coordinators, the fence nor the new logs need. A successor could be in there.
bool is_fault_in_other_availability_zone(const NodeRegistry& registry, const ClusterState& state,
                                         const NodeInfo& controller);

// Whether several availability zones are late but not the controller's, or the heartbeats of most
// other zones are. The controller's own link is then the likelier fault.
bool is_own_link_suspect(const NodeRegistry& registry, const NodeInfo& controller);

}  // namespace cirrus::controller
