#include "simulator/faults/availability_zone_faults.h"

#include "simulator/faults/fault_catalog.h"
#include "simulator/scripts/fault_script.h"

namespace cirrus::simulator {
namespace {

constexpr size_t kAvailabilityZoneCount = 3;

ProcessList list_other_processes(const FaultContext& context, const ProcessList& nodes) {
  ProcessList others = context.world.get_processes();
  std::erase_if(others, [&](Process* process) { return std::ranges::count(nodes, process) > 0; });
  return others;
}

void partition_nodes(FaultContext& context, const ProcessList& nodes, Duration duration) {
  const ProcessList others = list_other_processes(context, nodes);
  SimulatedNetwork& network = context.world.get_network();
  network.partition(nodes, others);
  context.end_fault_after(duration, [&network, nodes, others] {
    network.heal_one_way(nodes, others);
    network.heal_one_way(others, nodes);
  });
}

bool interrupt_availability_zone(FaultContext& context, Process& target) {
  const std::string& name = context.cluster.get_machine(target).availability_zone;
  if (name.empty()) return false;
  std::vector<const Machine*> machines = list_machines(context, name);
  if (context.random.draw_boolean(0.3)) {
    machines.push_back(&draw_machine(context));
  }
  return try_interrupt_machines(context, machines, context.draw_duration());
}

void flap_links(FaultContext& context, const ProcessList& nodes, Duration duration) {
  for (Duration delay{}; delay < duration;) {
    const Duration outage = std::min(context.random.draw_duration(200ms, 1s), duration - delay);
    context.end_fault_after(delay,
                            [&context, nodes, outage] { partition_nodes(context, nodes, outage); });
    delay += outage + context.random.draw_duration(100ms, 1s);
  }
}

bool disturb_availability_zone(FaultContext& context, Process& target) {
  const std::string& name = context.cluster.get_machine(target).availability_zone;
  if (name.empty()) return false;
  const PartialLinkFault fault = context.random.draw_element(kPartialLinkFaults);
  disturb_links(context, list_machines(context, name), fault, context.draw_duration());
  return true;
}

// The clients and any further availability zone still reach both sides.
bool separate_availability_zones(FaultContext& context, Process& target) {
  const std::array names = {context.cluster.get_machine(target).availability_zone,
                            draw_machine(context).availability_zone};
  if (names[0].empty() || names[0] == names[1]) return false;
  std::array<ProcessList, 2> sides;
  for (size_t index = 0; index < sides.size(); ++index) {
    for (const Machine* machine : list_machines(context, names.at(index))) {
      std::ranges::copy(machine->nodes, std::back_inserter(sides.at(index)));
    }
  }
  SimulatedNetwork& network = context.world.get_network();
  network.partition(sides[0], sides[1]);
  context.end_fault_after(context.draw_duration(), [&network, sides] {
    network.heal_one_way(sides[0], sides[1]);
    network.heal_one_way(sides[1], sides[0]);
  });
  return true;
}

// The controller refuses it unless the cluster is fully replicated.
bool maintain_availability_zone(FaultContext& context, Process& target) {
  const std::string& name = context.cluster.get_machine(target).availability_zone;
  if (name.empty()) return false;
  const ConfigureRequest request{
      .maintenance = Maintenance{.availability_zone = name},
      .maintenance_span = context.random.draw_between(1, 20) * kVersionsPerSecond};
  context.world.start(context.cluster.get_client(), send_configuration(context.cluster, request));
  return true;
}

// Restarts the machines of a cluster without labels, or some of them, in availability zones.
bool label_machines(FaultContext& context, Process& /*target*/) {
  bool has_labelled = false;
  const std::vector<const Machine*> machines = context.get_machines();
  for (size_t index = 0; index < context.cluster.get_machines().size(); ++index) {
    const Machine& machine = context.cluster.get_machines()[index];
    if (!machine.availability_zone.empty() || std::ranges::count(machines, &machine) == 0 ||
        context.random.draw_boolean(0.2) || !context.budget.try_restart({machine.zone})) {
      continue;
    }
    context.cluster.set_availability_zone(index,
                                          fmt::format("az{}", index % kAvailabilityZoneCount));
    for (Process* node : machine.nodes) {
      node->crash();
      context.restart_later(*node);
    }
    has_labelled = true;
  }
  return has_labelled;
}

constexpr auto kFaults = std::to_array<FaultKind>({
    {"availability_zone_outage", FaultLevel::transient, interrupt_availability_zone},
    {"availability_zone_partition", FaultLevel::transient, separate_availability_zones},
    {"availability_zone_link_fault", FaultLevel::transient, disturb_availability_zone},
    {"availability_zone_maintenance", FaultLevel::transient, maintain_availability_zone},
    {"availability_zone_labels", FaultLevel::transient, label_machines},
});

}  // namespace

const Machine& draw_machine(FaultContext& context) {
  const std::vector<const Machine*> machines = context.get_machines();
  return *context.random.draw_element(machines);
}

std::vector<const Machine*> list_machines(const FaultContext& context, const std::string& name) {
  std::vector<const Machine*> machines = context.get_machines();
  std::erase_if(machines,
                [&](const Machine* machine) { return machine->availability_zone != name; });
  return machines;
}

void disturb_links(FaultContext& context, const std::vector<const Machine*>& machines,
                   PartialLinkFault fault, Duration duration) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"flapping", "inbound block", "outbound block", "packet loss"});
  ProcessList nodes;
  std::vector<std::string> zones;
  for (const Machine* machine : machines) {
    std::ranges::copy(machine->nodes, std::back_inserter(nodes));
    zones.push_back(machine->zone);
  }
  context.world.log("FAULT",
                    fmt::format("{} at {} for {:.2f} s", kNames.at(static_cast<size_t>(fault)),
                                fmt::join(zones, ", "), to_seconds(duration)));
  if (fault == PartialLinkFault::flapping) return flap_links(context, nodes, duration);
  SimulatedNetwork& network = context.world.get_network();
  ProcessList others = list_other_processes(context, nodes);
  if (fault == PartialLinkFault::packet_loss) {
    network.lose_packets(nodes, others, context.random.draw_fraction() / 2);
    return context.end_fault_after(
        duration, [&network, nodes, others] { network.lose_packets(nodes, others, 0); });
  }
  if (fault == PartialLinkFault::outbound_block) std::swap(nodes, others);
  network.block_connections(others, nodes);
  context.end_fault_after(
      duration, [&network, nodes, others] { network.unblock_connections(others, nodes); });
}

bool try_interrupt_machines(FaultContext& context, const std::vector<const Machine*>& machines,
                            Duration duration) {
  constexpr auto kKinds =
      std::to_array<std::string_view>({"power_loss", "crash", "pause", "partition"});
  const std::string_view kind = context.random.draw_element(kKinds);
  FaultBudget::Zones zones;
  ProcessList nodes;
  for (const Machine* machine : machines) {
    if (zones.insert(machine->zone).second)
      std::ranges::copy(machine->nodes, std::back_inserter(nodes));
  }
  const bool is_restart = kind == "power_loss" || kind == "crash";
  if (is_restart && !context.budget.try_restart(zones)) return false;
  context.world.log("FAULT", fmt::format("{} of {} for {:.2f} s", kind, fmt::join(zones, ", "),
                                         to_seconds(duration)));
  if (kind == "partition") partition_nodes(context, nodes, duration);
  for (Process* node : nodes) {
    if (kind == "power_loss") node->lose_power();
    if (kind == "crash") node->crash();
    if (is_restart) context.restart_after(*node, duration);
    if (kind != "pause") continue;
    node->pause();
    context.end_fault_after(duration, [node] { node->resume(); });
  }
  return true;
}

std::span<const FaultKind> get_availability_zone_faults() { return kFaults; }

}  // namespace cirrus::simulator
