#include "simulator/scenarios/fleet_layout.h"

namespace cirrus::simulator {
namespace {

constexpr double kTolerance = 0.25;

using Measurements = std::initializer_list<std::pair<std::string_view, double>>;

// Cores are process CPU, on all threads.
RunResult compare_with_real_fleet(const RunRequest& request, const FleetLayout& layout,
                                  Measurements real_measurements) {
  ClusterOptions options = make_fleet_options(layout);
  add_real_packet_costs(options);
  LoadRun run(request, std::move(options), layout.load);
  run.start_clients();
  run.run_until(1s);
  run.measure_load("steady", 1s);
  for (const auto& [name, value] : real_measurements) {
    run.check_measurement(fmt::format("steady_{}", name), value * (1 - kTolerance),
                          value * (1 + kTolerance));
  }
  return run.make_result();
}

// 36 machines, with more load offered than they complete, and 48,000 transactions in flight.
FleetLayout make_saturated_layout(uint32_t clients_per_machine) {
  return {.storage_machine_count = 12,
          .nodes_per_storage_machine = 1,
          .configuration = {.commit_proxy_count = 2,
                            .read_version_proxy_count = 3,
                            .resolver_count = 2,
                            .log_group_count = 1},
          .load = {.key_count = 400'000,
                   .client_count = 10 * clients_per_machine,
                   .clients_per_machine = clients_per_machine,
                   .transactions_per_second = 1'000'000,
                   .concurrent_arrivals = 48ms}};
}

}  // namespace

// The resolver shares the process of the sequencer, so it has no CPU time of its own to compare.
RunResult run_calibration_scenario(const RunRequest& request) {
  return compare_with_real_fleet(request, make_measured_layout(),
                                 {{"commits_per_second", 250'003},
                                  {"controller_cores", 0.08},
                                  {"rate_limiter_cores", 0.12},
                                  {"sequencer_cores", 0.18},
                                  {"read_version_proxy_cores", 3.95},
                                  {"commit_proxy_cores", 1.67},
                                  {"log_cores", 2.15},
                                  {"storage_cores", 21.66}});
}

RunResult run_peak_calibration_scenario(const RunRequest& request) {
  FleetLayout layout = make_measured_layout();
  layout.configuration.commit_proxy_count = 10;
  layout.configuration.resolver_count = 4;
  layout.configuration.read_version_proxy_count = 12;
  layout.load.transactions_per_second = 1'000'000;
  layout.load.concurrent_arrivals = 256ms;
  return compare_with_real_fleet(request, layout, {{"commits_per_second", 998'659}});
}

RunResult run_slice_calibration_scenario(const RunRequest& request) {
  const FleetLayout layout{
      .storage_machine_count = 10,
      .nodes_per_storage_machine = 3,
      .configuration = {.commit_proxy_count = 2,
                        .read_version_proxy_count = 3,
                        .resolver_count = 1,
                        .log_group_count = 1},
      .load = {.key_count = 200'000, .client_count = 200, .transactions_per_second = 25'000}};
  return compare_with_real_fleet(request, layout, {{"commits_per_second", 25'000}});
}

RunResult run_many_clients_calibration_scenario(const RunRequest& request) {
  return compare_with_real_fleet(request, make_saturated_layout(16),
                                 {{"commits_per_second", 572'891}});
}

RunResult run_few_clients_calibration_scenario(const RunRequest& request) {
  return compare_with_real_fleet(request, make_saturated_layout(2),
                                 {{"commits_per_second", 550'154}});
}

}  // namespace cirrus::simulator
