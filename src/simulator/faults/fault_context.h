#pragma once

#include <functional>
#include <map>

#include "simulator/faults/fault_budget.h"
#include "simulator/faults/protocol_steps.h"
#include "simulator/simulated_cluster.h"

namespace cirrus::simulator {

// The state that all faults of one run share.
class FaultContext {
 public:
  FaultContext(SimulatedCluster& simulated_cluster, ProcessList client_processes,
               Duration max_duration);

  // The machines that have not been destroyed, and their nodes.
  std::vector<const Machine*> get_machines() const;
  ProcessList get_nodes() const;
  ProcessList get_nodes_and_clients() const;
  ProcessList find_roles(RoleKind role) const;  // By `snapshot`.
  const std::string& get_zone(const Process& node) const { return cluster.get_machine(node).zone; }

  // Spread evenly over the orders of magnitude from a millisecond to the maximum.
  Duration draw_duration();

  // Runs `action` after `delay`, or in end_all_faults() if that comes first.
  void end_fault_after(Duration delay, std::function<void()> action);
  void end_all_faults();

  // Runs `action` inside the turn of the next node that takes `step`, unless `timeout` or
  // end_all_faults() comes first. It replaces an earlier action for `step`.
  void aim_fault(ProtocolStep step, Duration timeout, std::function<void(Process&)> action);
  void run_aimed_fault(ProtocolStep step, Process& node);

  // Ends the current generation, by `snapshot`, without restarting anything.
  void provoke_recovery();

  // Restarts `process` later, unless it is running by then or its machine has been destroyed.
  void restart_later(Process& process) { restart_after(process, draw_duration()); }
  void restart_after(Process& process, Duration delay);

  // Cuts the power of `processes`, and restarts each one later.
  void interrupt_power(const ProcessList& processes);

  // Does so for every node, and returns true, if the budget allows it.
  bool try_interrupt_cluster_power();

  // Powers `machine` off for good.
  void destroy_machine(const Machine& machine);

  SimulatedCluster& cluster;
  World& world;
  Random& random;
  const ProcessList clients;
  FaultBudget budget;

  // Taken before the latest burst of faults, so it may be stale.
  ClusterSnapshot snapshot;

  // The processes that share a node's identity with another, and may be refused.
  std::set<std::string> duplicate_processes;

  // The name and the start count of each process at an injected corruption of a table read.
  std::set<std::pair<std::string, size_t>> starts_with_corrupted_reads;

  // From the start of a drain until its machine is wiped or the undo has applied.
  bool has_drain = false;

 private:
  void end_fault(uint64_t fault_index);
  void record_coordinators(const ClusterState& state);

  Duration max_duration_;
  FaultBudget::Zones destroyed_zones_;
  uint64_t fault_count_ = 0;
  std::map<uint64_t, std::function<void()>> endings_;
  std::map<ProtocolStep, std::function<void(Process&)>> aimed_faults_;
};

}  // namespace cirrus::simulator
