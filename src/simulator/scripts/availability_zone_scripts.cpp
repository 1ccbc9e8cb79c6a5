#include "base/probe.h"
#include "cluster/status/cluster_status.h"
#include "roles/distributor/distributor.h"
#include "simulator/checks/availability_prober.h"
#include "simulator/faults/availability_zone_faults.h"
#include "simulator/scripts/fault_script.h"

namespace cirrus::simulator {
namespace {

bool has_three_availability_zones(const ClusterOptions& options) {
  return options.availability_zone_count == 3 && options.configuration.replica_count == 3 &&
         options.machines.size() >= 6;
}

bool has_nine_machines(const ClusterOptions& options) {
  return has_three_availability_zones(options) && options.machines.size() >= 9;
}

// Returns what `status` claims once the cluster has spread, or nothing if a disk may be damaged.
FaultTolerance wait_for_tolerance(FaultContext& context) {
  SimulatedCluster& cluster = context.cluster;
  ClusterStatus status;
  const auto is_replicated = [&] {
    status = cluster.run(fetch_cluster_status(cluster.get_transport(), cluster.get_cluster_file()));
    return status.is_fully_replicated;
  };
  if (context.budget.has_damage() || !poll_snapshot(context, is_replicated, kScriptTimeout))
    return {};
  return status.fault_tolerance.value_or(FaultTolerance());
}

// Whatever `status` says may fail does not stop reads, commits or watches.
bool lose_availability_zone_and_machine(FaultContext& context, Violations& violations) {
  AvailabilityProber prober(context.cluster);
  const FaultTolerance tolerance = wait_for_tolerance(context);
  if (tolerance.availability_zone_count == 0) return false;
  std::vector<const Machine*> machines =
      list_machines(context, draw_machine(context).availability_zone);
  for (size_t count = 0; count < tolerance.further_zone_count; ++count) {
    machines.push_back(&draw_machine(context));
  }
  if (!try_interrupt_machines(context, machines, kScriptTimeout)) return false;
  if (tolerance.further_zone_count > 0)
    CIRRUS_PROBE("an availability zone and a further zone fail");
  prober.check_availability(context.random.draw_duration(6s, 20s), violations);
  return true;
}

// An availability zone has a partial link fault, and then fails. It must never hold all logs of a
// group, or its loss would take acknowledged commits.
bool lose_disturbed_availability_zone(FaultContext& context, Violations& violations) {
  if (wait_for_tolerance(context).availability_zone_count == 0) return false;
  SimulatedCluster& cluster = context.cluster;
  const Machine& controller =
      cluster.get_machine(cluster.get_process(context.snapshot.view->controller));
  const std::string name =
      (context.random.draw_boolean(0.7) ? controller : draw_machine(context)).availability_zone;
  const std::vector<const Machine*> machines = list_machines(context, name);
  const PartialLinkFault fault = context.random.draw_element(kPartialLinkFaults);
  const Duration duration = context.random.draw_duration(1s, 12s);
  disturb_links(context, machines, fault, duration);

  const auto is_confined = [&](const LogGroup& group) {
    return std::ranges::all_of(group.replicas, [&](const RoleInstance& log) {
      return log.node.availability_zone == name;
    });
  };
  const auto has_confined_group = [&] {
    const auto& view = context.snapshot.view;
    return view.has_value() && std::ranges::any_of(view->get_generation().log_groups, is_confined);
  };
  if (poll_snapshot(context, has_confined_group, duration, 100ms)) {
    violations.add("placement: generation {} has all logs of a group in {}",
                   get_generation_id(context), name);
  } else if (try_interrupt_machines(context, machines, kScriptTimeout)) {
    context.world.run_for(AvailabilityProber::kRecoveryLimit);
    AvailabilityProber prober(cluster);
    prober.check_availability(3s, violations);
  }
  return true;
}

// An outage that outlasts the failure timeout of a machine replaces no storage node.
bool lose_availability_zone_briefly(FaultContext& context, Violations& violations) {
  AvailabilityProber prober(context.cluster);
  if (wait_for_tolerance(context).availability_zone_count == 0) return false;
  const std::string name = draw_machine(context).availability_zone;
  if (!try_interrupt_machines(context, list_machines(context, name), kScriptTimeout)) return false;
  const RoleOptions& roles = context.cluster.get_options().roles;
  prober.check_availability(roles.distributor->failure_timeout + 4s, violations);
  const ClusterSnapshot snapshot = context.cluster.inspect_with_metadata();
  if (!snapshot.metadata.has_value()) return true;
  for (const auto& [id, team] : snapshot.metadata->get_teams()) {
    const size_t survivor_count = std::ranges::count_if(
        team.members,
        [&](const TeamMember& member) { return member.node.availability_zone != name; });
    if (survivor_count < 3) continue;
    violations.add("placement: team {} has {} members outside {} after a short outage of it", id,
                   survivor_count, name);
  }
  return true;
}

// Each team then has a member in each availability zone.
bool has_even_availability_zones(const ClusterOptions& options) {
  return has_three_availability_zones(options) && options.machines.size() % 3 == 0 &&
         options.roles.distributor->failure_timeout < 10s;
}

constexpr auto kScripts = std::to_array<FaultScript>({
    {"availability_zone_loss", lose_availability_zone_and_machine, has_three_availability_zones},
    {"availability_zone_and_machine_loss", lose_availability_zone_and_machine, has_nine_machines},
    {"disturbed_availability_zone_loss", lose_disturbed_availability_zone, has_nine_machines},
    {"short_availability_zone_outage", lose_availability_zone_briefly, has_even_availability_zones,
     true},
});

}  // namespace

std::span<const FaultScript> get_availability_zone_scripts() { return kScripts; }

}  // namespace cirrus::simulator
