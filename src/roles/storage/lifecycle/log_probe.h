#pragma once

#include "cluster/role.h"

namespace cirrus::storage {

// How long a copy waits for any log to answer. A lossy recovery waits longer for the result.
inline constexpr Duration kLogProbeTimeout = 5s;

// Returns whether a log serves the stream of `team` after `point` within kLogProbeTimeout, or the
// accepted recovery plan has found one. Requires: the node has a view.
Task<bool> probe_logs(RoleContext context, TeamId team, HistoryPoint point);

}  // namespace cirrus::storage
