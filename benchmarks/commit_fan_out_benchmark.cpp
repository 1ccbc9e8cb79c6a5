// The stage times of a commit in a simulated fleet whose processes stall at random. All times are
// simulated, so the arguments determine the output: one JSON object.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>

#include "simulator/scenarios/fleet_layout.h"

namespace cirrus::simulator {
namespace {

// A sync takes 1/4 to 4/4 of this, plus the start latency: 1.4 ms on average.
constexpr Duration kMaxSyncLatency = 2100us;

struct Arguments {
  uint64_t seed = 1;
  uint32_t proxy_count = 10;
  uint32_t group_count = 5;
  uint32_t read_version_proxy_count = 3;
  uint32_t resolver_count = 1;
  bool has_automatic_counts = false;
  bool has_packet_costs = false;
  bool should_trace = false;
  size_t storage_node_count = 15;
  uint32_t client_count = 50;
  uint64_t key_count = 20'000;
  double warmup_seconds = 0.5;
  double transactions_per_second = 5000;
  double duration_seconds = 10;
  double stall_fraction = 0.1;
  double mean_stall_milliseconds = 33;
  std::string stalled_role = "all";
  double proxy_delay_milliseconds = 0;
  double fault_warmup_seconds = 0.5;
};

// Maps "<role>.<metric>" to its sum over some nodes.
using MetricSums = std::map<std::string, double>;

// Alternately pauses and resumes processes, each independently and for exponential durations.
class StallInjector {
 public:
  explicit StallInjector(const Arguments& arguments)
      : random_(arguments.seed),
        stall_fraction_(arguments.stall_fraction),
        mean_stall_seconds_(arguments.mean_stall_milliseconds / 1000) {}

  void schedule_stall(Process& process) {
    if (stall_fraction_ == 0) return;
    const Duration delay =
        draw_exponential(mean_stall_seconds_ * (1 - stall_fraction_) / stall_fraction_);
    process.get_world().call_after(delay, [this, &process] { start_stall(process); });
  }

 private:
  void start_stall(Process& process) {
    process.pause();
    process.get_world().call_after(draw_exponential(mean_stall_seconds_), [this, &process] {
      process.resume();
      schedule_stall(process);
    });
  }

  Duration draw_exponential(double mean_seconds) {
    return from_seconds(-mean_seconds * std::log(1 - random_.draw_fraction()));
  }

  Random random_;
  double stall_fraction_;
  double mean_stall_seconds_;
};

Task<MetricSums> sum_metrics(rpc::Transport& transport, ProcessList nodes) {
  std::vector<rpc::Call<DescribeNodeReply>> calls;
  for (const Process* node : nodes) {
    calls.push_back(
        transport.call(rpc::Endpoint{node->get_address(), kNodeService}, DescribeNodeRequest{}));
  }
  MetricSums sums;
  for (rpc::Call<DescribeNodeReply>& call : calls) {
    const Result<DescribeNodeReply> reply = co_await call;
    CIRRUS_ASSERT(reply.is_ok(), "node.describe failed: {}", reply.get_error().to_string());
    for (const auto& [role, metrics] : reply->metrics) {
      for (const Metric& metric : metrics) {
        sums[fmt::format("{}.{}", get_role_name(role), metric.name)] += metric.value;
      }
    }
  }
  co_return sums;
}

ProcessList find_stalled_processes(SimulatedCluster& cluster, std::string_view role) {
  if (role == "logs") return cluster.find_roles(RoleKind::log);
  if (role == "proxies") return cluster.find_roles(RoleKind::commit_proxy);
  if (role == "sequencer") return cluster.find_roles(RoleKind::sequencer);
  return cluster.get_nodes();
}

int run_benchmark(const Arguments& arguments) {
  const FleetLayout layout{
      .storage_machine_count = arguments.storage_node_count,
      .nodes_per_storage_machine = 1,
      .configuration = {.commit_proxy_count = arguments.proxy_count,
                        .read_version_proxy_count = arguments.read_version_proxy_count,
                        .resolver_count = arguments.resolver_count,
                        .log_group_count = arguments.group_count},
      .load = {.key_count = arguments.key_count,
               .client_count = arguments.client_count,
               .transactions_per_second = arguments.transactions_per_second,
               .concurrent_arrivals = 1s}};
  ClusterOptions options = make_fleet_options(layout);
  options.world.disk.max_sync_latency = kMaxSyncLatency;
  if (arguments.has_automatic_counts) options.configuration = {};
  if (arguments.has_packet_costs) add_real_packet_costs(options);
  StallInjector injector(arguments);
  RunRequest request{.seed = arguments.seed};
  if (arguments.should_trace) request.printed_severity = Severity::info;
  LoadRun run(request, std::move(options), layout.load);
  SimulatedCluster& cluster = run.get_cluster();
  World& world = cluster.get_world();
  run.start_clients();
  run.run_until(from_seconds(arguments.warmup_seconds));

  // The stage times exclude the delayed proxy.
  ProcessList measured_nodes = cluster.get_nodes();
  if (arguments.proxy_delay_milliseconds > 0) {
    const Process* proxy = cluster.find_roles(RoleKind::commit_proxy).back();
    std::erase(measured_nodes, proxy);
    for (const Process* receiver : world.get_processes()) {
      world.get_network().delay_traffic(*proxy, *receiver,
                                        from_seconds(arguments.proxy_delay_milliseconds / 1000));
    }
  }
  for (Process* process : find_stalled_processes(cluster, arguments.stalled_role)) {
    injector.schedule_stall(*process);
  }
  world.run_for(from_seconds(arguments.fault_warmup_seconds));
  const auto generation_id = cluster.inspect().view->state.generations.back().id;

  MetricSums earlier_sums = cluster.run(sum_metrics(cluster.get_transport(), measured_nodes));
  const traffic::LoadStatistics earlier_statistics = run.get_statistics();
  const Duration start_time = world.get_time();
  world.run_for(from_seconds(arguments.duration_seconds));
  traffic::LoadStatistics statistics = run.get_statistics();
  statistics.add(earlier_statistics, -1);
  const double elapsed_seconds = to_seconds(world.get_time() - start_time);
  MetricSums sums = cluster.run(sum_metrics(cluster.get_transport(), measured_nodes));

  // A recovery resets the metrics of the roles, which invalidates their differences.
  if (cluster.inspect().view->state.generations.back().id != generation_id) {
    fmt::print(stderr, "a recovery ended generation {} during the measurement\n", generation_id);
    return 1;
  }
  const std::vector<std::string> violations = run.make_result().violations;
  for (const std::string& violation : violations) fmt::print(stderr, "violation: {}\n", violation);

  const auto get_increase = [&](const std::string& name) {
    return sums[name] - earlier_sums[name];
  };
  const auto get_mean_milliseconds = [&](const std::string& name) {
    return 1000 * get_increase(name + "_seconds_sum") / get_increase(name + "_seconds_count");
  };
  const auto get_quantile_milliseconds = [](const auto& histogram, double quantile) {
    return 1000 * to_seconds(histogram.compute_quantile(quantile));
  };
  const auto count_roles = [&](RoleKind kind) {
    return static_cast<double>(cluster.find_roles(kind).size());
  };
  const double miss_count = get_increase("read_version_proxy.first_read_misses_total");
  const std::vector<std::pair<std::string_view, double>> figures = {
      {"logs", count_roles(RoleKind::log)},
      {"commit_proxies", count_roles(RoleKind::commit_proxy)},
      {"read_version_proxies", count_roles(RoleKind::read_version_proxy)},
      {"resolvers", count_roles(RoleKind::resolver)},
      {"stream_batches_per_second", get_increase("log.batches_sent_total") / elapsed_seconds},
      {"stream_requests_per_second", get_increase("log.batch_requests_total") / elapsed_seconds},
      {"first_read_miss_percent",
       100 * miss_count / (miss_count + get_increase("read_version_proxy.first_read_hits_total"))},
      {"queue_ms", get_mean_milliseconds("commit_proxy.queue")},
      {"resolution_ms", get_mean_milliseconds("commit_proxy.resolution")},
      {"logging_ms", get_mean_milliseconds("commit_proxy.logging")},
      {"sync_ms", get_mean_milliseconds("log.sync")},
      {"write_p50_ms", get_quantile_milliseconds(statistics.writing_latency, 0.5)},
      {"write_p80_ms", get_quantile_milliseconds(statistics.writing_latency, 0.8)},
      {"write_p99_ms", get_quantile_milliseconds(statistics.writing_latency, 0.99)},
      {"read_p50_ms", get_quantile_milliseconds(statistics.read_only_latency, 0.5)},
      {"read_p99_ms", get_quantile_milliseconds(statistics.read_only_latency, 0.99)},
      {"batches_per_second", get_increase("commit_proxy.batches_total") / elapsed_seconds},
      {"writes_per_second", get_increase("commit_proxy.commits_total") / elapsed_seconds},
      {"transactions_per_second",
       static_cast<double>(statistics.get_commit_count()) / elapsed_seconds}};
  std::vector<std::string> members;
  members.reserve(figures.size());
  for (const auto& [name, value] : figures) {
    members.push_back(fmt::format(R"("{}":{:.1f})", name, value));
  }
  fmt::print("{{{}}}\n", fmt::join(members, ","));
  return violations.empty() ? 0 : 1;
}

}  // namespace
}  // namespace cirrus::simulator

int main(int argument_count, char** argument_values) {
  cirrus::simulator::Arguments arguments;
  CLI::App application("Measures the stage times of a commit in a simulated fleet with stalls.");
  application.option_defaults()->always_capture_default();
  application.add_option("--seed", arguments.seed);
  application.add_option("--proxies", arguments.proxy_count)->check(CLI::Range(1, 32));
  application.add_option("--groups", arguments.group_count)->check(CLI::Range(1, 16));
  application.add_option("--read-version-proxies", arguments.read_version_proxy_count)
      ->check(CLI::Range(1, 64));
  application.add_option("--resolvers", arguments.resolver_count)->check(CLI::Range(1, 32));
  application.add_flag("--automatic-counts", arguments.has_automatic_counts,
                       "The role counts only set the number of machines");
  application.add_flag("--packet-costs", arguments.has_packet_costs,
                       "Limit the packets of each machine as on the real fleet");
  application.add_flag("--trace", arguments.should_trace, "Print the events as they occur");
  application.add_option("--clients", arguments.client_count)->check(CLI::Range(1, 4000));
  application.add_option("--keys", arguments.key_count)->check(CLI::Range(20'000, 10'000'000));
  application.add_option("--warmup-seconds", arguments.warmup_seconds)
      ->check(CLI::Range(0.1, 600.0));
  application.add_option("--storage-nodes", arguments.storage_node_count)
      ->check(CLI::Range(3, 1000));
  application.add_option("--rate", arguments.transactions_per_second, "Transactions/s")
      ->check(CLI::Range(100.0, 1e6));
  application.add_option("--seconds", arguments.duration_seconds)->check(CLI::Range(0.1, 600.0));
  application.add_option("--stall-fraction", arguments.stall_fraction, "Of each process's time")
      ->check(CLI::Range(0.0, 0.5));
  application.add_option("--stall-ms", arguments.mean_stall_milliseconds, "The mean of one stall")
      ->check(CLI::Range(0.1, 1000.0));
  application.add_option("--stalled-role", arguments.stalled_role)
      ->check(CLI::IsMember({"all", "logs", "proxies", "sequencer"}));
  application
      .add_option("--proxy-delay-ms", arguments.proxy_delay_milliseconds,
                  "Added to all that the last commit proxy sends")
      ->check(CLI::Range(0.0, 1000.0));
  application
      .add_option("--fault-warmup-seconds", arguments.fault_warmup_seconds,
                  "From the start of the stalls and the delay to the measurement")
      ->check(CLI::Range(0.1, 600.0));
  CLI11_PARSE(application, argument_count, argument_values);
  return cirrus::simulator::run_benchmark(arguments);
}
