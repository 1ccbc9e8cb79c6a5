#include "simulator/faults/fault_context.h"

#include "protocol/coordinator_messages.h"
#include "simulator/cluster/message_tap.h"

namespace cirrus::simulator {

FaultContext::FaultContext(SimulatedCluster& simulated_cluster, ProcessList client_processes,
                           Duration max_duration)
    : cluster(simulated_cluster),
      world(cluster.get_world()),
      random(world.get_random()),
      clients(std::move(client_processes)),
      budget(cluster.get_options().configuration.replica_count,
             cluster.get_options().coordinator_count),
      max_duration_(max_duration) {
  MessageTap* tap = cluster.get_options().tap;
  if (tap == nullptr) return;
  tap->subscribe<VoteRequest>(TapPoint::request_sent, [this](const TappedCall<VoteRequest>& call) {
    const VoteRequest request = call.decode_request();
    if (request.value.has_value()) record_coordinators(request.value->state);
  });
}

// Without a drain, a smaller set is the product's own choice, and excuses no outage.
void FaultContext::record_coordinators(const ClusterState& state) {
  FaultBudget::Zones zones;
  if (!state.configuration.drained_nodes.empty() &&
      state.coordinators.size() < cluster.get_options().coordinator_count) {
    for (const NodeInfo& coordinator : state.coordinators) zones.insert(coordinator.zone);
  }
  budget.record_reduced_coordinators(std::move(zones));
}

std::vector<const Machine*> FaultContext::get_machines() const {
  std::vector<const Machine*> machines;
  for (const Machine& machine : cluster.get_machines()) {
    if (!destroyed_zones_.contains(machine.zone)) machines.push_back(&machine);
  }
  return machines;
}

ProcessList FaultContext::get_nodes() const {
  ProcessList nodes = cluster.get_nodes();
  std::erase_if(nodes, [&](Process* node) { return destroyed_zones_.contains(get_zone(*node)); });
  return nodes;
}

ProcessList FaultContext::get_nodes_and_clients() const {
  ProcessList processes = get_nodes();
  processes.insert(processes.end(), clients.begin(), clients.end());
  return processes;
}

ProcessList FaultContext::find_roles(RoleKind role) const {
  ProcessList holders;
  for (const Address& address : snapshot.find_role_addresses(role)) {
    Process& holder = cluster.get_process(address);
    if (!destroyed_zones_.contains(get_zone(holder))) holders.push_back(&holder);
  }
  return holders;
}

Duration FaultContext::draw_duration() {
  constexpr std::array<Duration, 6> kBounds = {10ms, 300ms, 2s, 2s, 6s, 30s};
  return random.draw_duration(1ms, std::min(random.draw_element(kBounds), max_duration_));
}

void FaultContext::end_fault_after(Duration delay, std::function<void()> action) {
  const uint64_t fault_index = fault_count_++;
  endings_[fault_index] = std::move(action);
  world.call_after(delay, [this, fault_index] { end_fault(fault_index); });
}

void FaultContext::end_fault(uint64_t fault_index) {
  if (const auto ending = endings_.extract(fault_index)) ending.mapped()();
}

void FaultContext::end_all_faults() {
  while (!endings_.empty()) end_fault(endings_.begin()->first);
}

void FaultContext::aim_fault(ProtocolStep step, Duration timeout,
                             std::function<void(Process&)> action) {
  aimed_faults_[step] = std::move(action);
  end_fault_after(timeout, [this, step] { aimed_faults_.erase(step); });
}

void FaultContext::run_aimed_fault(ProtocolStep step, Process& node) {
  const auto fault = aimed_faults_.extract(step);
  if (fault.empty()) return;
  world.log("FAULT", fmt::format("occurs at {} after {}", node.get_name(), get_step_name(step)));
  fault.mapped()(node);
}

void FaultContext::provoke_recovery() {
  for (const RoleKind role : {RoleKind::sequencer, RoleKind::resolver, RoleKind::log}) {
    const ProcessList nodes = find_roles(role);
    if (!nodes.empty()) world.get_network().reset_connections(*nodes.back());
  }
}

void FaultContext::restart_after(Process& process, Duration delay) {
  end_fault_after(delay, [this, &process] {
    if (!process.is_running() && std::ranges::count(get_nodes_and_clients(), &process) > 0) {
      if (Random& random = world.get_random(); random.draw_boolean(0.1)) {
        process.get_device().engine_opening_end_time =
            world.get_time() + random.draw_duration(100ms, 4s);
      }
      process.restart();
    }
  });
}

void FaultContext::interrupt_power(const ProcessList& processes) {
  for (Process* process : processes) {
    process->lose_power();
    restart_later(*process);
  }
}

bool FaultContext::try_interrupt_cluster_power() {
  FaultBudget::Zones zones;
  for (const Machine* machine : get_machines()) zones.insert(machine->zone);
  if (!budget.try_restart(zones)) return false;
  interrupt_power(get_nodes());
  return true;
}

void FaultContext::destroy_machine(const Machine& machine) {
  destroyed_zones_.insert(machine.zone);
  budget.forget_damage(machine.zone);
  for (Process* node : machine.nodes) node->lose_power();
}

}  // namespace cirrus::simulator
