#pragma once

#include "simulator/scripts/fault_script.h"

namespace cirrus::simulator {

// One tenant keeps hundreds of reads and commits in flight, and retries without any backoff. Each
// transaction of another tenant must still commit within a bound.
bool flood_from_one_tenant(FaultContext& context, Violations& violations);

// Whether a flood that the simulator can afford fills the cluster's queues.
bool has_small_queues(const ClusterOptions& options);

}  // namespace cirrus::simulator
