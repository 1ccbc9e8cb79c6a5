// Scripts that stop what the cluster approves, and require service.

#include "base/probe.h"
#include "cluster/status/cluster_status.h"
#include "simulator/checks/availability_prober.h"
#include "simulator/faults/availability_zone_faults.h"
#include "simulator/scripts/fault_script.h"
#include "simulator/scripts/partial_fault.h"

namespace cirrus::simulator {
namespace {

// A fault lasts for longer than this when an approval is requested, so that it can be known.
constexpr Duration kDetectionTime = 4s;

// Makes `machine` useless until the script ends. Returns false if the budget rules that out.
bool disable_machine(FaultContext& context, const Machine& machine) {
  if (context.random.draw_boolean()) {
    return try_interrupt_machines(context, {&machine}, kScriptTimeout);
  }
  context.world.log("FAULT", fmt::format("hung disks at {}", machine.zone));
  for (Process* node : machine.nodes) {
    node->stall_disk(kScriptTimeout);
    context.end_fault_after(kScriptTimeout, [node] { node->stall_disk({}); });
  }
  return true;
}

Task<bool> fetch_stop_approval(SimulatedCluster& cluster, Address controller, NodeInfo node) {
  auto call =
      cluster.get_transport().call({controller, kControllerService}, CheckStopRequest{node});
  const Result<StopApproval> approval = co_await call.get_result(2s);
  co_return approval.is_ok() && !approval->pauses_transactions;
}

// Asks `status`, `maintenance` or /safe-to-stop whether `machine` may stop.
bool is_stop_approved(FaultContext& context, const Machine& machine) {
  SimulatedCluster& cluster = context.cluster;
  const ClusterStatus status =
      cluster.run(fetch_cluster_status(cluster.get_transport(), cluster.get_cluster_file()));
  const auto node = std::ranges::find_if(status.nodes, [&](const ObservedNode& observed) {
    return observed.is_alive && observed.report.node.zone == machine.zone;
  });
  if (!status.controller.has_value() || node == status.nodes.end()) return false;
  const int64_t source = context.random.draw_between(0, 2);
  if (source == 0) return status.fault_tolerance.value_or(FaultTolerance()).zone_count > 0;
  if (source == 1) {
    const ConfigureRequest request{.maintenance = Maintenance{.zone = machine.zone},
                                   .maintenance_span = 10 * kVersionsPerSecond};
    if (!cluster.run(send_configuration(cluster, request)).is_ok()) return false;
  }
  // Only this reply says whether transactions pause.
  return cluster.run(fetch_stop_approval(cluster, status.controller->address, node->report.node));
}

// One machine fails, and a new controller may forget it. Another one stops if that is approved.
bool stop_approved_zone(FaultContext& context, Violations& violations) {
  if (context.budget.has_damage()) return false;
  std::vector<const Machine*> machines = context.get_machines();
  context.random.shuffle(machines);
  AvailabilityProber prober(context.cluster);
  if (!disable_machine(context, *machines.back())) return false;
  machines.pop_back();
  context.world.run_for(kDetectionTime + context.random.draw_duration(0s, 30s));
  if (context.random.draw_boolean()) {
    context.snapshot = context.cluster.inspect();
    for (Process* controller : context.find_roles(RoleKind::controller)) {
      if (context.budget.try_restart({context.get_zone(*controller)})) controller->restart();
    }
    context.world.run_for(kDetectionTime);
  }
  for (const Machine* machine : machines) {
    if (!is_stop_approved(context, *machine)) continue;
    if (!try_interrupt_machines(context, {machine}, kScriptTimeout)) break;
    CIRRUS_PROBE("an approved zone stops while another one has failed");
    prober.check_availability(AvailabilityProber::kRecoveryLimit + 1s, violations);
    break;
  }
  return true;
}

constexpr auto kScripts = std::to_array<FaultScript>({
    {"approved_stop", stop_approved_zone, tolerates_machine_loss},
});

}  // namespace

std::span<const FaultScript> get_stop_scripts() { return kScripts; }

}  // namespace cirrus::simulator
