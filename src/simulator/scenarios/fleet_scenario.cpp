#include "protocol/sequencer_messages.h"
#include "simulator/checks/commit_prober.h"
#include "simulator/scenarios/cost_model.h"
#include "simulator/scenarios/scenario.h"
#include "simulator/scenarios/synthetic_data.h"
#include "workloads/traffic/catalog.h"
#include "workloads/traffic/traffic_workload.h"

namespace cirrus::simulator {
namespace {

constexpr size_t kStorageMachineCount = 100;
constexpr size_t kLogMachineCount = 15;
constexpr size_t kStatelessMachineCount = 12;
constexpr size_t kNodesPerMachine = 3;
constexpr size_t kClientCount = 2000;
constexpr uint32_t kTransactionsPerClient = 16;
constexpr double kTransactionsPerSecond = 250'000;
constexpr uint64_t kStoredKeyCount = 400'000;

// 4,000 tenants of 21 shards of 480 MB make 40 TB.
constexpr uint32_t kShardsPerTenant = 21;
constexpr uint64_t kShardBytes = 480'000'000;

constexpr size_t kLaggingNodeCount = 10;
constexpr Duration kRecoveryLimit = 2s;
constexpr double kMaxSequencerUtilization = 0.3;
constexpr double kSaturatedUtilization = 0.9;
constexpr double kMinServedFraction = 0.97;

ClusterOptions make_fleet_options(const RunRequest& request, const SyntheticData& data) {
  ClusterOptions options;
  options.machines.assign(kStatelessMachineCount, MachineLayout(kNodesPerMachine, kStatelessOnly));
  options.machines.insert(options.machines.end(), kLogMachineCount, {kLogOnly});
  options.machines.insert(options.machines.end(), kStorageMachineCount,
                          MachineLayout(kNodesPerMachine, kStorageOnly));
  options.configuration = {.commit_proxy_count = 8,
                           .read_version_proxy_count = 12,
                           .resolver_count = 4,
                           .log_group_count = 4};
  options.roles.log.segment_bytes = 4 * kMebibyte;
  // The default waits for a reboot, which would put the repair past the end of the run.
  options.roles.distributor.failure_timeout = 5s;
  options.world.cpu = make_calibrated_cpu_model();
  options.world.network.short_write_probability = 0;
  options.wrap_engine = [&data](std::shared_ptr<Engine> engine) {
    return data.wrap_engine(std::move(engine));
  };
  options.world.printed_severity = request.printed_severity;
  return options;
}

traffic::TrafficOptions make_traffic_options(uint64_t seed) {
  traffic::TrafficOptions options = traffic::find_catalog_entry("tenant-mix")->options;
  options.seed = seed;
  options.key_count = kStoredKeyCount;
  return options;
}

// Each client process serves a slice of the tenants; together they follow the Zipf distribution.
traffic::LoadOptions make_load_options(uint64_t seed) {
  traffic::LoadOptions options{seed, kTransactionsPerClient, kTransactionsPerSecond / kClientCount};
  options.tenant_slice.count = kClientCount;
  return options;
}

// The production code at the size of the full fleet, under open-loop `tenant-mix`.
class FleetRun {
 public:
  FleetRun(const RunRequest& request, bool is_batching_read_versions)
      : workload_(make_traffic_options(request.seed), make_load_options(request.seed)),
        cluster_(request.seed, make_options(request, is_batching_read_versions)),
        world_(cluster_.get_world()),
        prober_(cluster_, violations_) {}
  ~FleetRun() { world_.shut_down(); }

  RunResult run_with_faults() {
    load_data();
    install_shard_map();
    start_clients();
    const Duration start_time = world_.get_time();
    const auto run_until = [&](Duration time) {
      world_.run_for(start_time + time - world_.get_time());
    };
    run_until(5s);
    const double utilization = measure_load("steady", 3s);
    check(utilization < kMaxSequencerUtilization, "the sequencer is at least 30% busy");
    check_served_rate("steady");
    lose_log();
    run_until(13s);
    lag_storage_nodes();
    run_until(17s);
    replace_machine();
    run_until(27s);
    measure_load("final", 3s);
    check_served_rate("final");
    audit_data();
    return make_result();
  }

  RunResult run_to_saturation() {
    load_data();
    start_clients();
    world_.run_for(1s);
    check(measure_load("steady", 1s) > kSaturatedUtilization, "the sequencer is not saturated");
    return make_result();
  }

 private:
  ClusterOptions make_options(const RunRequest& request, bool is_batching_read_versions) const {
    ClusterOptions options = make_fleet_options(request, synthetic_data_);
    if (!is_batching_read_versions) {
      // No request waits for a batch; those that arrive in one turn still share one.
      options.roles.read_version_proxy.pacing = {};
      options.roles.read_version_proxy.max_batches_in_flight = 100'000;
    }
    return options;
  }

  void check(bool condition, std::string_view message) {
    if (!condition) violations_.add("fleet: {}", message);
  }

  void wait_for_replication() {
    const Status status = cluster_.wait_until_fully_replicated();
    if (!status.is_ok()) violations_.add("fleet: {}", status.get_error().message);
  }

  void load_data() {
    wait_for_replication();
    Database& database = cluster_.get_database();
    cluster_.run(workload_.set_up(database.get_runtime(), database));
    world_.log("data_loaded", {});
  }

  void install_shard_map() {
    while (true) {
      const ClusterSnapshot snapshot = cluster_.inspect_with_metadata();
      if (!snapshot.metadata.has_value()) continue;
      const ProposeDeltaRequest request{
          synthetic_data_.fill_tenants(*snapshot.metadata, kShardsPerTenant, kShardBytes)};
      const rpc::Endpoint sequencer = snapshot.view->transaction_roles.sequencer.get_endpoint();
      auto call = cluster_.get_transport().call(sequencer, request);
      if (cluster_.run(make_task<Result<ProposeDeltaReply>>(std::move(call))).is_ok()) break;
    }
    world_.log("shard_map_installed", {});
  }

  void start_clients() {
    cluster_.get_client().spawn(log_progress());
    for (size_t index = 0; index < kClientCount; ++index) {
      Process& process = world_.add_process(fmt::format("client{}", index));
      Database& database = cluster_.open_database(process);
      client_results_.push_back(world_.start(process, run_client(database)));
    }
  }

  Task<> log_progress() {
    while (true) {
      const int64_t earlier_count = workload_.get_statistics().get_commit_count();
      co_await sleep_for(1s);
      const int64_t count = workload_.get_statistics().get_commit_count() - earlier_count;
      world_.log("load_progress", fmt::format("{} commits/s", count));
    }
  }

  Task<bool> run_client(Database& database) {
    static_cast<void>(co_await database.wait_until_connected());
    co_await workload_.run_client(database.get_runtime(), database);
    co_return true;
  }

  // Records throughput, latency and the busiest process of each role. Returns the utilization of
  // the sequencer.
  double measure_load(std::string_view phase, Duration duration) {
    const auto record = [&](std::string_view name, double value) {
      measurements_[fmt::format("{}_{}", phase, name)] = value;
    };
    const ClusterSnapshot snapshot = cluster_.inspect();
    std::map<std::string, Duration> cpu_times;
    for (const Process* node : cluster_.get_nodes())
      cpu_times[node->get_name()] = node->get_cpu_time();
    const traffic::LoadStatistics earlier = workload_.get_statistics();
    world_.run_for(duration);

    traffic::LoadStatistics statistics = workload_.get_statistics();
    statistics.add(earlier, -1);
    record("commits_per_second",
           static_cast<double>(statistics.get_commit_count()) / to_seconds(duration));
    record("read_p99_seconds", to_seconds(statistics.read_only_latency.compute_quantile(0.99)));
    record("write_p99_seconds", to_seconds(statistics.writing_latency.compute_quantile(0.99)));
    for (const RoleKind role :
         {RoleKind::controller, RoleKind::sequencer, RoleKind::read_version_proxy,
          RoleKind::commit_proxy, RoleKind::resolver, RoleKind::log, RoleKind::storage}) {
      Duration busy_time{};
      for (const Address& address : snapshot.find_role_addresses(role)) {
        busy_time = std::max(
            busy_time, cluster_.get_process(address).get_cpu_time() - cpu_times[address.host]);
      }
      record(fmt::format("{}_utilization", get_role_name(role)),
             to_seconds(busy_time) / to_seconds(duration));
    }
    return measurements_[fmt::format("{}_sequencer_utilization", phase)];
  }

  void check_served_rate(std::string_view phase) {
    const double rate = measurements_[fmt::format("{}_commits_per_second", phase)];
    check(rate > kMinServedFraction * kTransactionsPerSecond,
          fmt::format("only {} commits/s in the {} phase", rate, phase));
  }

  // A power loss is the slowest failure to detect, as it resets no connection.
  void lose_log() {
    Process& log = cluster_.find_role(RoleKind::log);
    prober_.reset_max_latency();
    log.lose_power();
    world_.run_for(2 * kRecoveryLimit);
    measurements_["recovery_seconds"] = to_seconds(prober_.get_max_latency());
    check(prober_.get_max_latency() < kRecoveryLimit, "the recovery took 2 s or more");
  }

  void lag_storage_nodes() {
    const ClusterSnapshot snapshot = cluster_.inspect_with_metadata();
    check(snapshot.metadata.has_value(), "the metadata cannot be read after the recovery");
    if (!snapshot.metadata.has_value()) return;
    size_t node_count = 0;
    for (const auto& [id, team] : snapshot.metadata->get_teams()) {
      if (node_count++ == kLaggingNodeCount) break;
      Process& node = cluster_.get_process(team.members.front().node.address);
      node.pause();
      world_.call_after(3s, [&node] { node.resume(); });
    }
  }

  void replace_machine() {
    const Machine& machine = cluster_.get_machines().back();
    for (Process* node : machine.nodes) node->lose_power();
    cluster_.add_machine(machine.layout);
  }

  void audit_data() {
    workload_.request_stop();
    for (const Future<bool>& result : client_results_) {
      check(result.is_ready() || world_.run_until([&] { return result.is_ready(); }, 10s),
            "a client does not finish");
    }
    wait_for_replication();
    Database& database = cluster_.get_database();
    cluster_.run(workload_.check(database.get_runtime(), database));
    if (const auto metadata = cluster_.inspect_with_metadata().metadata) {
      measurements_["shard_count"] = static_cast<double>(metadata->get_shards().size());
      measurements_["team_count"] = static_cast<double>(metadata->get_teams().size());
    }
  }

  RunResult make_result() {
    std::vector<std::string> violations = workload_.get_violations().get_messages();
    std::ranges::copy(violations_.get_messages(), std::back_inserter(violations));
    measurements_["commit_count"] =
        static_cast<double>(workload_.get_statistics().get_commit_count());
    return {world_.get_trace().get_hash(), world_.get_time(), violations, measurements_};
  }

  SyntheticData synthetic_data_;
  Violations violations_;
  std::map<std::string, double> measurements_;
  traffic::TrafficWorkload workload_;
  SimulatedCluster cluster_;
  World& world_;
  CommitProber prober_;
  std::vector<Future<bool>> client_results_;
};

}  // namespace

RunResult run_fleet_scenario(const RunRequest& request) {
  return FleetRun(request, /*is_batching_read_versions=*/true).run_with_faults();
}

RunResult run_unbatched_fleet_scenario(const RunRequest& request) {
  return FleetRun(request, /*is_batching_read_versions=*/false).run_to_saturation();
}

}  // namespace cirrus::simulator
