#pragma once

#include "base/random.h"
#include "simulator/cluster/cluster_options.h"

namespace cirrus::simulator {

// Draws the topology, the configuration, the options of every role and the hardware.
ClusterOptions draw_cluster_options(Random& random);

}  // namespace cirrus::simulator
