#include "simulator/scenarios/fleet_layout.h"

#include "roles/distributor/distributor.h"

namespace cirrus::simulator {
namespace {

constexpr size_t kSpareLogCount = 3;
// For the coordinators, controller, sequencer, distributor, rate limiter and spares.
constexpr size_t kExtraStatelessNodeCount = 11;

// One of the real machines handles 64,000 packets/s, and a write takes 1.25 with its share of ACKs.
constexpr Duration kRealPacketCost = 19500ns;
// The median of three machines sent 442 MB/s in bulk.
constexpr Duration kRealCostPerKibibyte = 2300ns;
// Fitted to the saturated runs with 160 client processes.
constexpr size_t kRealPacketsInFlight = 2;

}  // namespace

FleetLayout make_measured_layout() {
  return {.storage_machine_count = 60,
          .configuration = {.commit_proxy_count = 6,
                            .read_version_proxy_count = 16,
                            .resolver_count = 1,
                            .log_group_count = 3},
          .load = {.key_count = 200'000, .client_count = 2000, .transactions_per_second = 250'000}};
}

ClusterOptions make_fleet_options(const FleetLayout& layout) {
  const ClusterConfiguration& configuration = layout.configuration;
  const size_t stateless_count = configuration.commit_proxy_count +
                                 configuration.read_version_proxy_count +
                                 configuration.resolver_count + kExtraStatelessNodeCount;
  const size_t log_count =
      size_t{configuration.log_group_count} * configuration.replica_count + kSpareLogCount;

  ClusterOptions options;
  options.configuration = configuration;
  options.machines.assign(stateless_count, {kStatelessOnly});
  options.machines.insert(options.machines.end(), log_count, {kLogOnly});
  options.machines.insert(options.machines.end(), layout.storage_machine_count,
                          MachineLayout(layout.nodes_per_storage_machine, kStorageOnly));
  options.world.network.min_latency = 1ms;
  options.world.network.max_latency = 2ms;
  // The default waits for a reboot, which would put a repair past the end of the run.
  options.roles.distributor->failure_timeout = 5s;
  return options;
}

void add_real_packet_costs(ClusterOptions& options) {
  options.world.network.packet_cost = kRealPacketCost;
  options.world.network.interface_cost_per_kibibyte = kRealCostPerKibibyte;
  options.world.network.max_packets_in_flight = kRealPacketsInFlight;
}

}  // namespace cirrus::simulator
