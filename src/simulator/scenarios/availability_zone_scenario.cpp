#include "simulator/scenarios/load_run.h"

namespace cirrus::simulator {
namespace {

constexpr size_t kAvailabilityZoneCount = 3;
constexpr Duration kMaxCommitGap = 2s;

ClusterOptions make_options() {
  ClusterOptions options{.availability_zone_count = kAvailabilityZoneCount};
  options.machines.assign(9, {kStatelessOnly});
  options.machines.insert(options.machines.end(), 6, {kLogOnly});
  options.machines.insert(options.machines.end(), 9, MachineLayout(2, kStorageOnly));
  options.world.network.min_latency = 40us;
  options.world.network.max_latency = 60us;
  return options;
}

// The clients take turns in the availability zones, as the machines do.
void add_round_trip(SimulatedCluster& cluster, Duration round_trip) {
  std::map<size_t, size_t> locations;  // By process index.
  const ProcessList processes = cluster.get_world().get_processes();
  for (const Process* process : processes) {
    locations[process->get_index()] = process->get_index() % kAvailabilityZoneCount;
  }
  for (size_t index = 0; index < cluster.get_machines().size(); ++index) {
    for (const Process* node : cluster.get_machines()[index].nodes) {
      locations[node->get_index()] = index % kAvailabilityZoneCount;
    }
  }
  for (const Process* sender : processes) {
    for (const Process* receiver : processes) {
      if (locations[sender->get_index()] == locations[receiver->get_index()]) continue;
      cluster.get_world().get_network().delay_traffic(*sender, *receiver, round_trip / 2);
    }
  }
}

// Those of a random availability zone, and of the machine of one further log.
ProcessList choose_failing_nodes(SimulatedCluster& cluster) {
  ProcessList logs = cluster.find_roles(RoleKind::log);
  cluster.get_world().get_random().shuffle(logs);
  ProcessList nodes = cluster.get_nodes();
  std::erase_if(nodes, [&](const Process* node) {
    return node != logs[1] && cluster.get_machine(*node).availability_zone !=
                                  cluster.get_machine(*logs[0]).availability_zone;
  });
  return nodes;
}

}  // namespace

RunResult run_availability_zone_scenario(const RunRequest& request) {
  LoadRun run(request, make_options(),
              {.key_count = 20'000,
               .client_count = 12,
               .clients_per_machine = 1,
               .transactions_per_second = 5000});
  SimulatedCluster& cluster = run.get_cluster();
  World& world = cluster.get_world();
  world.run_for(5s);
  run.start_clients();
  for (const int milliseconds : {0, 2, 1}) {
    add_round_trip(cluster, std::chrono::milliseconds(milliseconds));
    world.run_for(1s);
    run.measure_load(fmt::format("round_trip_{}ms", milliseconds), 2s);
  }
  const ProcessList nodes = choose_failing_nodes(cluster);
  run.get_prober().reset_max_latency();
  for (Process* node : nodes) node->lose_power();
  world.run_for(4s);
  run.record_measurement("outage_seconds", to_seconds(run.get_prober().get_max_latency()));
  run.check_measurement("outage_seconds", 0, to_seconds(kMaxCommitGap));
  run.measure_load("outage", 2s);
  for (Process* node : nodes) node->restart();
  run.audit_data();
  return run.make_result();
}

}  // namespace cirrus::simulator
