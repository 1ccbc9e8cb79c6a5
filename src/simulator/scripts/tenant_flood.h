#pragma once

#include "simulator/scripts/fault_script.h"

namespace cirrus::simulator {

// One tenant keeps hundreds of reads and commits in flight, and retries without any backoff. Each
// transaction of another tenant must still commit within a bound.
bool flood_from_one_tenant(FaultContext& context, Violations& violations);

}  // namespace cirrus::simulator
