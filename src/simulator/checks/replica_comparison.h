#pragma once

#include "simulator/simulated_cluster.h"

namespace cirrus::simulator {

// Compares every shard on all ready members of its team. A shard that moves, or a node that lags,
// causes retries. Fails with check_failed if two replicas differ, and after `timeout` with the
// error that prevented a comparison.
Status compare_replicas(SimulatedCluster& cluster,
                        Duration timeout = SimulatedCluster::kDefaultTimeout);

}  // namespace cirrus::simulator
