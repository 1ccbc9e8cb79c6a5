#include "simulator/faults/fault_catalog.h"

namespace cirrus::simulator {
namespace {

// Blocks what `senders` send to `receivers` for `duration`.
void block_routes(FaultContext& context, const ProcessList& senders, const ProcessList& receivers,
                  Duration duration) {
  SimulatedNetwork& network = context.world.get_network();
  network.partition_one_way(senders, receivers);
  context.end_fault_after(
      duration, [&network, senders, receivers] { network.heal_one_way(senders, receivers); });
}

void separate_sides(FaultContext& context, const ProcessList& first, const ProcessList& second) {
  const Duration duration = context.draw_duration();
  block_routes(context, first, second, duration);
  block_routes(context, second, first, duration);
}

ProcessList draw_peers(FaultContext& context) {
  ProcessList peers = context.get_nodes_and_clients();
  context.random.shuffle(peers);
  peers.resize(1 + context.random.draw_below(peers.size()));
  return peers;
}

bool isolate_node(FaultContext& context, Process& target) {
  separate_sides(context, {&target}, context.get_nodes_and_clients());
  return true;
}

bool partition_partially(FaultContext& context, Process& target) {
  separate_sides(context, {&target}, draw_peers(context));
  return true;
}

bool partition_one_way(FaultContext& context, Process& target) {
  ProcessList senders = {&target};
  ProcessList receivers = draw_peers(context);
  if (context.random.draw_boolean()) std::swap(senders, receivers);
  block_routes(context, senders, receivers, context.draw_duration());
  return true;
}

// Clients that reach both sides see a deposed generation beside its successor.
bool split_cluster(FaultContext& context, Process& target) {
  std::array<ProcessList, 2> sides;
  for (const Machine* machine : context.get_machines()) {
    const bool is_with_target =
        machine->zone == context.get_zone(target) || context.random.draw_boolean(0.3);
    ProcessList& side = sides.at(is_with_target ? 0 : 1);
    side.insert(side.end(), machine->nodes.begin(), machine->nodes.end());
  }
  for (Process* client : context.clients) {
    if (context.random.draw_boolean(0.7)) context.random.draw_element(sides).push_back(client);
  }
  separate_sides(context, sides[0], sides[1]);
  return true;
}

// Hides the sequencer, a read version proxy and a client from the controller, so that they keep
// using their generation after a recovery has ended it.
bool depose_generation(FaultContext& context, Process& /*target*/) {
  const ProcessList proxies = context.find_roles(RoleKind::read_version_proxy);
  if (proxies.empty()) return false;
  ProcessList deposed = context.find_roles(RoleKind::sequencer);
  deposed.push_back(context.random.draw_element(proxies));
  deposed.push_back(context.random.draw_element(context.clients));
  const ProcessList controllers = context.find_roles(RoleKind::controller);
  const Duration duration = context.random.draw_duration(1s, 4s);
  block_routes(context, deposed, controllers, duration);
  block_routes(context, controllers, deposed, duration);
  return true;
}

// Isolates nodes one after another; they reconnect in an unrelated order.
bool roll_partitions(FaultContext& context, Process& /*target*/) {
  Duration delay{};
  for (Process* process : draw_peers(context)) {
    context.end_fault_after(delay, [&context, process] { isolate_node(context, *process); });
    delay += context.random.draw_duration({}, 400ms);
  }
  return true;
}

bool reset_connections(FaultContext& context, Process& target) {
  for (const Process* peer : draw_peers(context)) {
    context.world.get_network().reset_connections(target, peer);
  }
  return true;
}

// Loses the requests or the replies of a client, so that it must look up its commits' outcomes.
bool reset_client_connections(FaultContext& context, Process& /*target*/) {
  Process* client = context.random.draw_element(context.clients);
  ProcessList senders = {client};
  ProcessList receivers = context.get_nodes();
  if (context.random.draw_boolean()) std::swap(senders, receivers);
  const Duration duration = context.random.draw_duration(1ms, 100ms);
  context.end_fault_after(
      duration, [&context, client] { context.world.get_network().reset_connections(*client); });
  block_routes(context, senders, receivers, duration);
  return true;
}

bool delay_traffic(FaultContext& context, Process& target) {
  SimulatedNetwork& network = context.world.get_network();
  for (Process* peer : draw_peers(context)) {
    Process* sender = &target;
    if (context.random.draw_boolean()) std::swap(sender, peer);
    network.delay_traffic(*sender, *peer, context.draw_duration() / 8);
    context.end_fault_after(context.draw_duration(), [&network, sender, peer] {
      network.delay_traffic(*sender, *peer, {});
    });
  }
  return true;
}

// The process loses its connections, so it needs the slow name server at once.
bool delay_name_lookups(FaultContext& context, Process& target) {
  SimulatedNetwork& network = context.world.get_network();
  Process* process =
      context.random.draw_boolean() ? &target : context.random.draw_element(context.clients);
  network.delay_name_lookups(*process, context.random.draw_duration(10ms, 3s));
  network.reset_connections(*process);
  context.end_fault_after(context.draw_duration(),
                          [&network, process] { network.delay_name_lookups(*process, {}); });
  return true;
}

constexpr auto kFaults = std::to_array<FaultKind>({
    {"isolation", FaultLevel::transient, isolate_node},
    {"partial_partition", FaultLevel::transient, partition_partially},
    {"one_way_partition", FaultLevel::transient, partition_one_way},
    {"cluster_split", FaultLevel::transient, split_cluster},
    {"deposed_generation", FaultLevel::transient, depose_generation},
    {"rolling_partition", FaultLevel::transient, roll_partitions},
    {"connection_reset", FaultLevel::transient, reset_connections},
    {"client_connection_reset", FaultLevel::transient, reset_client_connections},
    {"network_delay", FaultLevel::transient, delay_traffic},
    {"slow_name_lookup", FaultLevel::transient, delay_name_lookups},
});

}  // namespace

std::span<const FaultKind> get_network_faults() { return kFaults; }

}  // namespace cirrus::simulator
