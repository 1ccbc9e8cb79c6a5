#include "simulator/faults/fault_catalog.h"

namespace cirrus::simulator {
namespace {

void pause_temporarily(FaultContext& context, Process& process) {
  process.pause();
  context.end_fault_after(context.draw_duration(), [&process] { process.resume(); });
}

bool crash_node(FaultContext& context, Process& target) {
  if (!context.budget.try_restart({context.get_zone(target)})) return false;
  target.crash();
  context.restart_later(target);
  return true;
}

// Restarts one zone with the later version, or less often with the current one.
bool upgrade_zone(FaultContext& context, Process& target) {
  if (!context.budget.try_restart({context.get_zone(target)})) return false;
  const Machine& machine = context.cluster.get_machine(target);
  context.cluster.install_software(machine, context.random.draw_boolean(0.8)
                                                ? SoftwareVersion::later
                                                : SoftwareVersion::current);
  for (Process* node : machine.nodes) {
    node->crash();
    context.restart_later(*node);
  }
  return true;
}

bool cut_machine_power(FaultContext& context, Process& target) {
  if (!context.budget.try_restart({context.get_zone(target)})) return false;
  context.interrupt_power(context.cluster.get_machine(target).nodes);
  return true;
}

bool cut_cluster_power(FaultContext& context, Process& /*target*/) {
  return context.try_interrupt_cluster_power();
}

bool pause_node(FaultContext& context, Process& target) {
  pause_temporarily(context, target);
  return true;
}

bool slow_down_cpu(FaultContext& context, Process& target) {
  const Duration duration = context.random.draw_duration(5s, 30s);
  for (Process* node : context.cluster.get_machine(target).nodes) {
    node->set_cpu_slowdown(3);
    context.end_fault_after(duration, [node] { node->set_cpu_slowdown(1); });
  }
  return true;
}

bool disturb_client(FaultContext& context, Process& /*target*/) {
  Process& client = *context.random.draw_element(context.clients);
  if (context.random.draw_boolean()) {
    pause_temporarily(context, client);
  } else {
    context.random.draw_boolean() ? client.crash() : client.lose_power();
    context.restart_later(client);
  }
  return true;
}

Process& draw_target_or_client(FaultContext& context, Process& target) {
  return context.random.draw_boolean(0.8) ? target : *context.random.draw_element(context.clients);
}

bool skew_clock(FaultContext& context, Process& target) {
  Process& process = draw_target_or_client(context, target);
  process.set_clock_drift(context.random.draw_between(-500'000, 1'000'000));
  context.end_fault_after(context.draw_duration() * 2, [&process] { process.set_clock_drift(0); });
  return true;
}

bool advance_clock(FaultContext& context, Process& target) {
  Process& process = draw_target_or_client(context, target);
  const Duration jump = context.draw_duration();
  process.advance_clock(context.random.draw_boolean(0.1) ? jump * 1000 : jump);
  return true;
}

ProcessList list_anchored_coordinators(FaultContext& context, const ClusterState& state) {
  ProcessList coordinators;
  for (const NodeInfo& node : state.coordinators) {
    const auto anchor = std::ranges::find(state.clock.anchors, node.id, &ClockAnchor::node);
    Process& process = context.cluster.get_process(node.address);
    if (anchor != state.clock.anchors.end() &&
        anchor->machine_boot_id == process.get_runtime().read_boot_clock().machine_boot_id) {
      coordinators.push_back(&process);
    }
  }
  return coordinators;
}

// Once all coordinators have lost power, a step cannot be told from an outage. It ends before they
// start again, because each then continues the wall clock of its start.
void continue_step(FaultContext& context, std::shared_ptr<const ClusterState> state,
                   ProcessList nodes, Duration end_time) {
  constexpr Duration kCheckInterval = 500us;  // Below the shortest delay of a restart.
  if (context.world.get_time() >= end_time ||
      std::ranges::none_of(list_anchored_coordinators(context, *state), &Process::has_power)) {
    for (Process* node : nodes) node->set_wall_clock_error(0s);
    return;
  }
  context.world.call_after(
      kCheckInterval, [&context, state = std::move(state), nodes = std::move(nodes), end_time] {
        continue_step(context, state, nodes, end_time);
      });
}

// A shared time server gives all nodes a wrong time, for less long than a lasting step.
bool step_wall_clocks(FaultContext& context, Process& /*target*/) {
  const std::optional<ClusterView>& view = context.snapshot.view;
  if (!view.has_value() ||
      list_anchored_coordinators(context, view->state).size() < view->state.coordinators.size()) {
    return false;
  }
  const Duration size = context.draw_duration() * 10'000;
  const Duration error = context.random.draw_boolean() ? size : -size;
  const Duration duration = std::min<Duration>(context.draw_duration(), 10s);
  for (Process* node : context.get_nodes()) node->set_wall_clock_error(error);
  continue_step(context, std::make_shared<const ClusterState>(view->state), context.get_nodes(),
                context.world.get_time() + duration);
  return true;
}

constexpr auto kFaults = std::to_array<FaultKind>({
    {"crash", FaultLevel::transient, crash_node},
    {"zone_upgrade", FaultLevel::transient, upgrade_zone},
    {"machine_power_loss", FaultLevel::transient, cut_machine_power},
    {"cluster_power_loss", FaultLevel::transient, cut_cluster_power},
    {"pause", FaultLevel::transient, pause_node},
    {"slow_cpu", FaultLevel::transient, slow_down_cpu},
    {"client_failure", FaultLevel::transient, disturb_client},
    {"clock_skew", FaultLevel::transient, skew_clock},
    {"clock_jump", FaultLevel::transient, advance_clock},
    {"wall_clock_step", FaultLevel::transient, step_wall_clocks},
});

}  // namespace

std::span<const FaultKind> get_process_faults() { return kFaults; }

}  // namespace cirrus::simulator
