#pragma once

#include "simulator/scenarios/load_run.h"

namespace cirrus::simulator {

// The size of a fleet. Every node but those of storage has a machine of its own.
struct FleetLayout {
  size_t storage_machine_count = 0;
  size_t nodes_per_storage_machine = 5;
  ClusterConfiguration configuration;
  LoadShape load;
};

// The layout of the real fleet that the cost model is fitted to.
FleetLayout make_measured_layout();

// Provides a node for every role of `layout`, spare nodes, and round trips of 2 to 4 ms.
ClusterOptions make_fleet_options(const FleetLayout& layout);

// Limits each machine to the packets and bytes of a machine of the real fleet.
void add_real_packet_costs(ClusterOptions& options);

}  // namespace cirrus::simulator
