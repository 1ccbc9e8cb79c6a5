#include "protocol/sequencer_messages.h"
#include "simulator/scenarios/load_run.h"
#include "simulator/scenarios/synthetic_data.h"

namespace cirrus::simulator {
namespace {

constexpr size_t kStorageMachineCount = 100;
constexpr size_t kLogMachineCount = 15;
constexpr size_t kStatelessMachineCount = 12;
constexpr size_t kNodesPerMachine = 3;
constexpr LoadShape kFleetLoad{
    .key_count = 200'000, .client_count = 2000, .transactions_per_second = 250'000};

// 4,000 tenants of 21 shards of 480 MB make 40 TB.
constexpr uint32_t kShardsPerTenant = 21;
constexpr uint64_t kShardBytes = 480'000'000;

constexpr size_t kLaggingNodeCount = 10;
constexpr Duration kRecoveryLimit = 2s;
constexpr double kMaxSequencerUtilization = 0.3;
constexpr double kSaturatedUtilization = 0.9;
constexpr double kRateTolerance = 0.03;

ClusterOptions make_fleet_options() {
  ClusterOptions options;
  options.machines.assign(kStatelessMachineCount, MachineLayout(kNodesPerMachine, kStatelessOnly));
  options.machines.insert(options.machines.end(), kLogMachineCount, {kLogOnly});
  options.machines.insert(options.machines.end(), kStorageMachineCount,
                          MachineLayout(kNodesPerMachine, kStorageOnly));
  options.configuration = {.commit_proxy_count = 8,
                           .read_version_proxy_count = 12,
                           .resolver_count = 4,
                           .log_group_count = 4};
  // The default waits for a reboot, which would put the repair past the end of the run.
  options.roles.distributor.failure_timeout = 5s;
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

void install_shard_map(SimulatedCluster& cluster, SyntheticData& data) {
  while (true) {
    const ClusterSnapshot snapshot = wait_for_metadata(cluster);
    auto call = cluster.get_transport().call(
        snapshot.view->transaction_roles.sequencer.get_endpoint(),
        ProposeDeltaRequest{data.fill_tenants(*snapshot.metadata, kShardsPerTenant, kShardBytes)});
    if (cluster.run(make_task<Result<ProposeDeltaReply>>(std::move(call))).is_ok()) return;
  }
}

void measure_full_load(LoadRun& run, const std::string& phase) {
  const double rate = kFleetLoad.transactions_per_second;
  run.measure_load(phase, 3s);
  run.check_measurement(phase + "_commits_per_second", rate * (1 - kRateTolerance),
                        rate * (1 + kRateTolerance));
  run.check_measurement(phase + "_sequencer_utilization", 0, kMaxSequencerUtilization);
}

// A power loss is the slowest failure to detect, as it resets no connection.
void lose_log(LoadRun& run) {
  Process& log = run.get_cluster().find_role(RoleKind::log);
  run.get_prober().reset_max_latency();
  log.lose_power();
  log.get_world().run_for(2 * kRecoveryLimit);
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

}  // namespace

RunResult run_fleet_scenario(const RunRequest& request) {
  SyntheticData data;
  ClusterOptions options = make_fleet_options();
  options.wrap_engine = std::bind_front(&SyntheticData::wrap_engine, &data);
  LoadRun run(request, std::move(options), kFleetLoad);
  SimulatedCluster& cluster = run.get_cluster();
  install_shard_map(cluster, data);
  run.start_clients();
  run.run_until(5s);
  measure_full_load(run, "steady");
  lose_log(run);
  run.run_until(13s);
  lag_storage_nodes(cluster);
  run.run_until(17s);
  replace_machine(cluster);
  run.run_until(27s);
  measure_full_load(run, "final");
  run.audit_data();
  const size_t shard_count = wait_for_metadata(cluster).metadata->get_shards().size();
  run.record_measurement("shard_count", static_cast<double>(shard_count));
  return run.make_result();
}

RunResult run_unbatched_fleet_scenario(const RunRequest& request) {
  ClusterOptions options = make_fleet_options();
  // No request waits for a batch; those that arrive in one turn still share one.
  options.roles.read_version_proxy.pacing = {};
  options.roles.read_version_proxy.max_batches_in_flight = 100'000;
  LoadRun run(request, std::move(options), kFleetLoad);
  run.start_clients();
  run.run_until(500ms);
  run.measure_load("steady", 500ms);
  run.check_measurement("steady_sequencer_utilization", kSaturatedUtilization, 1.1);
  return run.make_result();
}

}  // namespace cirrus::simulator
