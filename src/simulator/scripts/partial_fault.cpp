#include "simulator/scripts/partial_fault.h"

#include "simulator/checks/availability_prober.h"

namespace cirrus::simulator {
namespace {

void slow_down_link(FaultContext& context, const Machine& machine) {
  const Duration delay = context.random.draw_duration(20ms, 600ms);
  context.world.log(
      "FAULT", fmt::format("lasting delay of {:.2f} s at {}", to_seconds(delay), machine.zone));
  for (const Process* peer : context.world.get_processes()) {
    if (std::ranges::count(machine.nodes, peer) > 0) continue;
    for (const Process* node : machine.nodes) {
      context.world.get_network().delay_traffic(*node, *peer, delay);
      context.world.get_network().delay_traffic(*peer, *node, delay);
    }
  }
}

// Returns the zones of one storage team, or random ones.
std::set<std::string> draw_zones(FaultContext& context) {
  std::set<std::string> zones;
  if (context.random.draw_boolean()) {
    const auto& teams = context.snapshot.metadata->get_teams();
    const Team& team =
        std::next(teams.begin(), context.random.draw_between(0, std::ssize(teams) - 1))->second;
    for (const TeamMember& member : team.members) zones.insert(member.node.zone);
    return zones;
  }
  const std::vector<const Machine*> machines = context.get_machines();
  do {
    zones.insert(context.random.draw_element(machines)->zone);
  } while (context.random.draw_boolean());
  return zones;
}

void cut_links(FaultContext& context, const Machine& machine) {
  std::set<std::string> zones = draw_zones(context);
  zones.erase(machine.zone);
  context.world.log("FAULT", fmt::format("lasting partition of {} from {}", machine.zone,
                                         fmt::join(zones, ", ")));
  ProcessList peers = context.get_nodes();
  std::erase_if(peers,
                [&](const Process* node) { return !zones.contains(context.get_zone(*node)); });
  SimulatedNetwork& network = context.world.get_network();
  const int64_t directions = context.random.draw_between(1, 3);
  if ((directions & 1) != 0) network.partition_one_way(machine.nodes, peers);
  if ((directions & 2) != 0) network.partition_one_way(peers, machine.nodes);
}

}  // namespace

bool tolerates_machine_loss(const ClusterOptions& options) {
  return options.configuration.replica_count >= 3 && options.coordinator_count >= 3 &&
         options.machines.size() > options.configuration.replica_count;
}

bool run_partial_fault(FaultContext& context, Violations& violations) {
  SimulatedCluster& cluster = context.cluster;
  const std::vector<const Machine*> machines = context.get_machines();
  if (machines.size() <= cluster.get_options().configuration.replica_count) return false;
  const Machine& machine =
      context.random.draw_boolean()
          ? cluster.get_machine(cluster.get_process(context.snapshot.view->controller))
          : *context.random.draw_element(machines);
  if (!context.budget.try_lose_data(machine.zone)) return false;

  AvailabilityProber prober(cluster);
  context.random.draw_boolean(0.3) ? slow_down_link(context, machine) : cut_links(context, machine);
  prober.check_availability(3s, violations);
  if (violations.get_count() > 0) return true;
  context.snapshot = cluster.inspect();
  context.provoke_recovery();
  prober.check_availability(3s, violations);
  context.world.get_network().heal();
  return true;
}

}  // namespace cirrus::simulator
