#include "base/probe.h"
#include "cluster/status/cluster_status.h"
#include "node/node_identity.h"
#include "runtime/combinators.h"
#include "runtime/record_file.h"
#include "simulator/faults/fault_catalog.h"
#include "simulator/scripts/fault_script.h"

namespace cirrus::simulator {
namespace {

constexpr size_t kMaxMachineCount = 20;
constexpr Duration kMaxDrainDuration = 40s;
constexpr Duration kDrainPollInterval = 250ms;

bool change_role_count(FaultContext& context, Process& /*target*/) {
  ConfigureRequest request;
  const std::array counts = {&request.commit_proxy_count, &request.read_version_proxy_count,
                             &request.resolver_count, &request.log_group_count};
  std::optional<uint32_t>& count = *context.random.draw_element(counts);
  count = context.random.draw_between(0, 3);
  // The change may be lost, like that of an operator who interrupts the command.
  context.world.start(context.cluster.get_client(), send_configuration(context.cluster, request));
  return true;
}

bool advance_version(FaultContext& context, Process& /*target*/) {
  const Version bound = Version{1} << context.random.draw_between(20, 62);
  const ConfigureRequest request{.min_version = context.random.draw_between(bound / 2, bound)};
  context.world.start(context.cluster.get_client(), send_configuration(context.cluster, request));
  return true;
}

Task<> apply_temporary_quota(Database& database, TenantQuota quota, Duration duration) {
  Result<std::vector<TenantInfo>> tenants = co_await database.list_tenants();
  if (!tenants.is_ok()) co_return;
  // The prober must keep its rate, whatever other tenants may use.
  std::erase_if(*tenants,
                [](const TenantInfo& tenant) { return tenant.name == kDefaultTenantName; });
  if (tenants->empty()) co_return;
  const Bytes name = database.get_runtime().get_random().draw_element(*tenants).name;
  // Either request fails if a workload has deleted the tenant.
  static_cast<void>(co_await database.set_tenant_quota(name, quota));
  co_await sleep_for(duration);
  static_cast<void>(co_await database.set_tenant_quota(name, {}));
}

bool throttle_tenant(FaultContext& context, Process& /*target*/) {
  const auto rate = static_cast<uint64_t>(context.random.draw_between(2, 30));
  const uint64_t byte_rate = context.random.draw_between(0, 4) * 4 * kKibibyte;
  const TenantQuota quota{rate, rate, 0, byte_rate, byte_rate};
  context.cluster.get_client().spawn(
      apply_temporary_quota(context.cluster.get_database(), quota, context.draw_duration()));
  return true;
}

bool limit_storage(FaultContext& context, Process& /*target*/) {
  const TenantQuota quota{.storage_bytes = uint64_t{1} << context.random.draw_between(0, 20)};
  context.cluster.get_client().spawn(
      apply_temporary_quota(context.cluster.get_database(), quota, context.draw_duration()));
  return true;
}

// Tenants keep this quota, so it must be one that no workload reaches.
bool set_default_quota(FaultContext& context, Process& /*target*/) {
  const TenantQuota quota{.storage_bytes = 16 * kGibibyte,
                          .write_bytes_per_second = 16 * kGibibyte};
  context.cluster.get_client().spawn(
      discard_result(context.cluster.get_database().set_default_quota(quota)));
  return true;
}

bool add_machine(FaultContext& context, Process& target) {
  if (context.cluster.get_machines().size() >= kMaxMachineCount) return false;
  context.cluster.add_machine(context.cluster.get_machine(target).layout);
  return true;
}

bool replace_machine(FaultContext& context, Process& target) {
  const Machine& machine = context.cluster.get_machine(target);
  if (context.cluster.get_machines().size() >= kMaxMachineCount) return false;
  if (!context.budget.try_lose_data(machine.zone)) return false;
  context.destroy_machine(machine);
  context.end_fault_after(context.draw_duration(), [&context, &machine] {
    context.cluster.add_machine(machine.layout, machine.availability_zone);
  });
  return true;
}

struct DrainProgress {
  ClusterConfiguration configuration;  // The last that the operator has seen.
  bool has_ended = false;
  bool is_wiped = false;
};

Task<> run_drain(FaultContext& context, DrainTarget target, std::shared_ptr<DrainProgress> drain) {
  SimulatedCluster& cluster = context.cluster;
  const ConfigureRequest request{.targets_to_drain = {target}};
  for (bool is_applied = false; !drain->has_ended;) {
    if (!is_applied) {
      const Status status = co_await send_configuration(cluster, request);
      is_applied = status.is_ok();
    }
    const ClusterStatus status =
        co_await fetch_cluster_status(cluster.get_transport(), cluster.get_cluster_file());
    if (is_applied && status.is_available) drain->configuration = status.view->state.configuration;
    co_await sleep_for(kDrainPollInterval);
  }
  while (!drain->is_wiped) {
    const ClusterStatus status =
        co_await fetch_cluster_status(cluster.get_transport(), cluster.get_cluster_file());
    // The target misses the nodes that the controller does not know.
    ConfigureRequest undo{.targets_to_undrain = {target}};
    if (status.view) undo.nodes_to_undrain = status.view->state.configuration.drained_nodes;
    const Status outcome = co_await send_configuration(cluster, undo);
    if (outcome.is_ok()) break;
    co_await sleep_for(kDrainPollInterval);
  }
  context.has_drain = false;
}

// Another fault may have made a new node of the process.
bool is_retired(const Process& node, const ClusterConfiguration& configuration) {
  DiskDevice device{node.snapshot_disk()};
  SimulatedFileSystem file_system(device);
  const auto identity = read_record_file<node::NodeIdentity>(file_system, "identity");
  return identity.is_ok() && configuration.is_retired(identity->node_id);
}

// Replaces a machine as an operator does. The wipe after a finished drain uses no fault budget, and
// an unfinished drain is undone.
bool drain_machine(FaultContext& context, Process& target) {
  const Machine& machine = context.cluster.get_machine(target);
  if (context.has_drain || context.cluster.get_machines().size() >= kMaxMachineCount) return false;
  context.has_drain = true;
  context.cluster.add_machine(machine.layout);
  const auto drain = std::make_shared<DrainProgress>();
  context.cluster.get_client().spawn(run_drain(context, {.zone = machine.zone}, drain));
  context.end_fault_after(
      context.random.draw_duration(1ms, kMaxDrainDuration), [&context, &machine, drain] {
        drain->has_ended = true;
        drain->is_wiped = std::ranges::all_of(machine.nodes, [&](const Process* node) {
          return is_retired(*node, drain->configuration);
        });
        if (!drain->is_wiped) return;
        CIRRUS_PROBE("a machine is wiped after its drain");
        context.destroy_machine(machine);
      });
  return true;
}

// The copy of any other directory becomes a new node.
bool has_joined(const Process& node) {
  DiskDevice device{node.snapshot_disk()};
  SimulatedFileSystem file_system(device);
  return node::move_identity(file_system, node.get_address()).is_ok();
}

// Runs copies of one data directory or of all, whatever state the originals are in.
bool start_copies(FaultContext& context, Process& target) {
  // No peer can confirm the address of a sole coordinator.
  const bool keeps_address =
      context.cluster.get_options().coordinator_count > 1 && context.random.draw_boolean();
  const Duration duration = context.draw_duration();
  ProcessList originals =
      context.random.draw_boolean(0.2) ? context.get_nodes() : ProcessList{&target};
  std::erase_if(originals, [](const Process* node) { return !has_joined(*node); });
  for (const Process* original : originals) {
    Process& copy = context.cluster.copy_node(
        *original, keeps_address ? CopyKind::original_address : CopyKind::own_address);
    context.duplicate_processes.insert(copy.get_name());
    copy.restart();
    context.end_fault_after(duration, [&copy] {
      copy.lose_power();
      copy.wipe_disk();
    });
  }
  return !originals.empty();
}

constexpr auto kActions = std::to_array<FaultKind>({
    {"reconfiguration", FaultLevel::transient, change_role_count},
    {"version_advance", FaultLevel::transient, advance_version},
    {"tenant_quota", FaultLevel::transient, throttle_tenant},
    {"storage_quota", FaultLevel::transient, limit_storage},
    {"default_quota", FaultLevel::transient, set_default_quota},
    {"machine_addition", FaultLevel::all, add_machine},
    {"copied_nodes", FaultLevel::transient, start_copies},
    {"machine_replacement", FaultLevel::all, replace_machine},
    {"machine_drain", FaultLevel::all, drain_machine},
});

}  // namespace

std::span<const FaultKind> get_operator_actions() { return kActions; }

}  // namespace cirrus::simulator
