#pragma once

#include <map>
#include <vector>

#include "protocol/controller_messages.h"
#include "protocol/metadata.h"

namespace cirrus::rate_limiter {

using TeamLags = std::map<TeamId, Duration>;

// Returns how far the median live, ready member of each team is behind `committed_version`. A
// minority of slow members does not count, because reads avoid them.
TeamLags measure_team_lags(const std::vector<NodeStatus>& nodes, const Metadata& metadata,
                           const Generation& generation, Version committed_version);

}  // namespace cirrus::rate_limiter
