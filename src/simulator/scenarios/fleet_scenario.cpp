#include "protocol/sequencer_messages.h"
#include "roles/read_version_proxy/read_version_proxy.h"
#include "simulator/scenarios/fleet_layout.h"
#include "simulator/scenarios/synthetic_data.h"

namespace cirrus::simulator {
namespace {

// With 4,000 tenants, 21 shards for each make 40 TB, and 53 make 102 TB.
constexpr uint32_t kShardsPerTenant = 21;
constexpr uint32_t kLargeFleetShardsPerTenant = 53;
constexpr size_t kShardsPerDelta = 4000;

constexpr size_t kLaggingNodeCount = 10;
constexpr Duration kRecoveryLimit = 2s;
constexpr double kMaxSequencerUtilization = 0.3;
constexpr double kSaturatedUtilization = 0.9;
constexpr double kRateTolerance = 0.03;

FleetLayout make_large_layout() {
  return {
      .storage_machine_count = 200,
      .configuration = {.commit_proxy_count = 16,
                        .read_version_proxy_count = 32,
                        .resolver_count = 4,
                        .log_group_count = 8},
      .load = {.key_count = 400'000, .client_count = 2000, .transactions_per_second = 1'000'000}};
}

ClusterOptions make_synthetic_data_options(const FleetLayout& layout, const SyntheticData& data) {
  ClusterOptions options = make_fleet_options(layout);
  options.wrap_engine = std::bind_front(&SyntheticData::wrap_engine, &data);
  return options;
}

ClusterSnapshot wait_for_metadata(SimulatedCluster& cluster) {
  const Duration deadline = cluster.get_world().get_time() + SimulatedCluster::kDefaultTimeout;
  while (true) {
    ClusterSnapshot snapshot = cluster.inspect_with_metadata();
    if (snapshot.metadata.has_value()) return snapshot;
    CIRRUS_ASSERT(cluster.get_world().get_time() < deadline, "the metadata cannot be read");
  }
}

// Every node receives each delta from a log, so one delta for the whole map would stall the logs.
void install_shard_map(SimulatedCluster& cluster, SyntheticData& data, uint32_t shards_per_tenant) {
  const std::vector<Bytes> keys =
      make_shard_keys(*wait_for_metadata(cluster).metadata, shards_per_tenant);
  for (std::span<const Bytes> remaining_keys = keys; !remaining_keys.empty();) {
    const size_t key_count = std::min(remaining_keys.size(), kShardsPerDelta);
    const ClusterSnapshot snapshot = wait_for_metadata(cluster);
    auto call = cluster.get_transport().call(
        snapshot.view->transaction_roles.sequencer.get_endpoint(),
        ProposeDeltaRequest{data.add_shards(*snapshot.metadata, remaining_keys.first(key_count))});
    if (!cluster.run(make_task<Result<ProposeDeltaReply>>(std::move(call))).is_ok()) continue;
    remaining_keys = remaining_keys.subspan(key_count);
    cluster.get_world().log("shards_installed", fmt::format("{} remain", remaining_keys.size()));
  }
}

void measure_full_load(LoadRun& run, const std::string& phase, Duration duration) {
  const double rate = run.get_shape().transactions_per_second;
  run.measure_load(phase, duration);
  run.check_measurement(phase + "_commits_per_second", rate * (1 - kRateTolerance),
                        rate * (1 + kRateTolerance));
  run.check_measurement(phase + "_sequencer_utilization", 0, kMaxSequencerUtilization);
}

// A power loss is the slowest failure to detect, as it resets no connection.
void lose_log(LoadRun& run, Duration observation_time) {
  Process& log = run.get_cluster().find_role(RoleKind::log);
  run.get_prober().reset_max_latency();
  log.lose_power();
  log.get_world().run_for(observation_time);
  run.record_measurement("recovery_seconds", to_seconds(run.get_prober().get_max_latency()));
  run.check_measurement("recovery_seconds", 0, to_seconds(kRecoveryLimit));
}

void lag_storage_nodes(SimulatedCluster& cluster) {
  const ClusterSnapshot snapshot = wait_for_metadata(cluster);
  size_t node_count = 0;
  for (const auto& [id, team] : snapshot.metadata->get_teams()) {
    if (node_count++ == kLaggingNodeCount) return;
    Process& node = cluster.get_process(team.members.front().node.address);
    node.pause();
    cluster.get_world().call_after(3s, [&node] { node.resume(); });
  }
}

void replace_machine(SimulatedCluster& cluster) {
  const Machine& machine = cluster.get_machines().back();
  for (Process* node : machine.nodes) node->lose_power();
  cluster.add_machine(machine.layout);
}

RunResult audit_fleet(LoadRun& run) {
  run.audit_data();
  const size_t shard_count = wait_for_metadata(run.get_cluster()).metadata->get_shards().size();
  run.record_measurement("shard_count", static_cast<double>(shard_count));
  return run.make_result();
}

}  // namespace

RunResult run_fleet_scenario(const RunRequest& request) {
  const FleetLayout layout = make_measured_layout();
  SyntheticData data;
  LoadRun run(request, make_synthetic_data_options(layout, data), layout.load);
  SimulatedCluster& cluster = run.get_cluster();
  install_shard_map(cluster, data, kShardsPerTenant);
  run.start_clients();
  run.run_until(5s);
  measure_full_load(run, "steady", 3s);
  lose_log(run, 2 * kRecoveryLimit);
  run.run_until(13s);
  lag_storage_nodes(cluster);
  run.run_until(17s);
  replace_machine(cluster);
  run.run_until(27s);
  measure_full_load(run, "final", 3s);
  return audit_fleet(run);
}

RunResult run_large_fleet_scenario(const RunRequest& request) {
  const FleetLayout layout = make_large_layout();
  SyntheticData data;
  LoadRun run(request, make_synthetic_data_options(layout, data), layout.load);
  install_shard_map(run.get_cluster(), data, kLargeFleetShardsPerTenant);
  run.start_clients();
  run.run_until(1s);
  measure_full_load(run, "steady", 500ms);
  lose_log(run, 3s);
  measure_full_load(run, "final", 500ms);
  return audit_fleet(run);
}

RunResult run_unbatched_fleet_scenario(const RunRequest& request) {
  FleetLayout layout = make_measured_layout();
  layout.configuration = {.commit_proxy_count = 16,
                          .read_version_proxy_count = 32,
                          .resolver_count = 1,
                          .log_group_count = 4};
  ClusterOptions options = make_fleet_options(layout);
  // No request waits for a batch; those that arrive in one turn still share one.
  options.roles.read_version_proxy->pacing = {};
  options.roles.read_version_proxy->max_batches_in_flight = 100'000;
  LoadRun run(request, std::move(options), layout.load);
  run.start_clients();
  run.run_until(500ms);
  run.measure_load("steady", 500ms);
  run.check_measurement("steady_sequencer_utilization", kSaturatedUtilization, 1.1);
  return run.make_result();
}

}  // namespace cirrus::simulator
