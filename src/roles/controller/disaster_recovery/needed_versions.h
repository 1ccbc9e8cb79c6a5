#pragma once

// Finds how far back the storage copies need logs, to decide which retired generations a recovery
// reinstates. `state` lists no version up to its first `begin_version`.

#include "roles/controller/controller_context.h"

namespace cirrus::controller {

// Whether a registered node may have rows that precede the generations of `state`.
bool may_need_retired_logs(const NodeRegistry& registry, const ClusterState& state);

// Returns the oldest version of the rows for which no other copy reaches the generations of
// `state`, and at most its first `begin_version`.
Task<Version> find_oldest_needed_version(const ControllerContext& context,
                                         const ClusterState& state);

}  // namespace cirrus::controller
