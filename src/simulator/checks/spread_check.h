#pragma once

#include "simulator/cluster/cluster_snapshot.h"

namespace cirrus::simulator {

// Fails if an availability zone has two more members of a team, a log group or the coordinators
// than another one that has a free node for it. It shares no code with the placement policy.
// Requires: `snapshot` is fully replicated.
Status check_spread(const ClusterSnapshot& snapshot);

}  // namespace cirrus::simulator
