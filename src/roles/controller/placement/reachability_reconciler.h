#pragma once

#include <functional>

#include "roles/controller/controller_context.h"
#include "roles/controller/placement/placement_reconciler.h"

namespace cirrus::controller {

// Moves the distributor and the rate limiter of `view` away from broken links, and calls
// `publish_view` after each move. Such a link stalls no batch, so the StallMonitor misses it.
// Runs until it is cancelled.
Task<> move_unreachable_roles(const ControllerContext& context,
                              const PlacementReconciler& reconciler, ClusterView& view,
                              std::function<void()> publish_view);

}  // namespace cirrus::controller
