#include "simulator/scenarios/load_run.h"

#include <algorithm>

#include "roles/log/log_options.h"
#include "simulator/scenarios/cost_model.h"
#include "workloads/traffic/catalog.h"

namespace cirrus::simulator {
namespace {

// For loading and auditing. An idle fleet takes seconds of wall time for each simulated second.
constexpr size_t kConcurrentChunkCount = 256;

constexpr std::array kMeasuredRoles = {
    RoleKind::controller,   RoleKind::sequencer,   RoleKind::read_version_proxy,
    RoleKind::commit_proxy, RoleKind::resolver,    RoleKind::log,
    RoleKind::storage,      RoleKind::rate_limiter};

traffic::TrafficOptions make_traffic_options(uint64_t seed, const LoadShape& shape) {
  traffic::TrafficOptions options = traffic::find_catalog_entry("tenant-mix")->options;
  options.seed = seed;
  options.key_count = shape.key_count;
  return options;
}

traffic::LoadOptions make_load_options(uint64_t seed, const LoadShape& shape) {
  const double rate = shape.transactions_per_second / shape.client_count;
  traffic::LoadOptions options{
      seed, static_cast<uint32_t>(rate * to_seconds(shape.concurrent_arrivals)), rate};
  options.tenant_slice.count = shape.client_count;
  return options;
}

ClusterOptions add_cost_model(ClusterOptions options, const RunRequest& request) {
  options.roles.log->segment_bytes = 4 * kMebibyte;
  options.world.cpu = make_calibrated_cpu_model();
  options.world.network.short_write_probability = 0;
  options.world.printed_severity = request.printed_severity;
  return options;
}

}  // namespace

LoadRun::LoadRun(const RunRequest& request, ClusterOptions options, const LoadShape& shape)
    : shape_(shape),
      workload_(make_traffic_options(request.seed, shape), make_load_options(request.seed, shape),
                kConcurrentChunkCount),
      cluster_(request.seed, add_cost_model(std::move(options), request)),
      world_(cluster_.get_world()),
      prober_(cluster_, violations_) {
  wait_for_replication();
  Database& database = cluster_.get_database();
  cluster_.run(workload_.set_up(database.get_runtime(), database));
  world_.log("data_loaded", {});
}

void LoadRun::wait_for_replication() {
  const Status status = cluster_.wait_until_fully_replicated();
  if (!status.is_ok()) violations_.add("not fully replicated: {}", status.get_error().message);
}

void LoadRun::start_clients() {
  start_time_ = world_.get_time();
  cluster_.get_client().spawn(log_progress());
  const Process* first_on_machine = nullptr;
  for (; active_client_count_ < shape_.client_count; ++active_client_count_) {
    Process& process = world_.add_process(fmt::format("client{}", active_client_count_));
    if (active_client_count_ % shape_.clients_per_machine == 0) first_on_machine = &process;
    process.share_network_interface(*first_on_machine);
    process.spawn(run_client(cluster_.open_database(process)));
  }
}

Task<> LoadRun::log_progress() {
  while (active_client_count_ > 0) {
    const int64_t earlier_count = workload_.get_statistics().get_commit_count();
    co_await sleep_for(1s);
    const int64_t count = workload_.get_statistics().get_commit_count() - earlier_count;
    world_.log("load_progress", fmt::format("{} commits/s", count));
  }
}

Task<> LoadRun::run_client(Database& database) {
  static_cast<void>(co_await database.wait_until_connected());
  co_await workload_.run_client(database.get_runtime(), database);
  --active_client_count_;
}

void LoadRun::measure_load(std::string_view phase, Duration duration) {
  const auto record = [&](std::string_view name, double value) {
    record_measurement(fmt::format("{}_{}", phase, name), value);
  };
  const ClusterSnapshot snapshot = cluster_.inspect();
  std::map<std::string, Duration> earlier_cpu_times;
  for (const Process* node : cluster_.get_nodes()) {
    earlier_cpu_times[node->get_name()] = node->get_cpu_time();
  }
  const traffic::LoadStatistics earlier_statistics = workload_.get_statistics();
  world_.run_for(duration);

  traffic::LoadStatistics statistics = workload_.get_statistics();
  statistics.add(earlier_statistics, -1);
  record("commits_per_second",
         static_cast<double>(statistics.get_commit_count()) / to_seconds(duration));
  record("read_p50_seconds", to_seconds(statistics.read_only_latency.compute_quantile(0.5)));
  record("write_p50_seconds", to_seconds(statistics.writing_latency.compute_quantile(0.5)));
  record("read_p99_seconds", to_seconds(statistics.read_only_latency.compute_quantile(0.99)));
  record("write_p99_seconds", to_seconds(statistics.writing_latency.compute_quantile(0.99)));
  for (const RoleKind role : kMeasuredRoles) {
    Duration max_cpu_time{};
    Duration total_cpu_time{};
    for (const Address& address : snapshot.find_role_addresses(role)) {
      const Duration cpu_time =
          cluster_.get_process(address).get_cpu_time() - earlier_cpu_times[address.host];
      max_cpu_time = std::max(max_cpu_time, cpu_time);
      total_cpu_time += cpu_time;
    }
    record(fmt::format("{}_utilization", get_role_name(role)),
           to_seconds(max_cpu_time) / to_seconds(duration));
    record(fmt::format("{}_cores", get_role_name(role)),
           to_seconds(total_cpu_time) / to_seconds(duration));
  }
}

void LoadRun::audit_data() {
  workload_.request_stop();
  if (!world_.run_until([this] { return active_client_count_ == 0; }, 10s)) {
    violations_.add("{} clients do not finish", active_client_count_);
  }
  wait_for_replication();
  Database& database = cluster_.get_database();
  cluster_.run(workload_.check(database.get_runtime(), database));
}

void LoadRun::record_measurement(const std::string& name, double value) {
  measurements_[name] = value;
  world_.log("measurement_recorded", fmt::format("{} is {:.6g}", name, value));
}

void LoadRun::check_measurement(const std::string& name, double minimum, double maximum) {
  const double value = measurements_.at(name);
  if (value < minimum || value > maximum) {
    violations_.add("{} is {}; expected {} to {}", name, value, minimum, maximum);
  }
}

RunResult LoadRun::make_result() {
  std::vector<std::string> violations = workload_.get_violations().get_messages();
  std::ranges::copy(violations_.get_messages(), std::back_inserter(violations));
  measurements_["commit_count"] =
      static_cast<double>(workload_.get_statistics().get_commit_count());
  return {world_.get_trace().get_hash(), world_.get_time(), violations, measurements_};
}

}  // namespace cirrus::simulator
