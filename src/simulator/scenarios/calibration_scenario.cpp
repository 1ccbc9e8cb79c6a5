#include "simulator/scenarios/fleet_layout.h"

namespace cirrus::simulator {
namespace {

constexpr double kTolerance = 0.25;

// One of the real machines handles 64,000 packets/s, and a write takes 1.25 with its share of ACKs.
constexpr Duration kRealPacketCost = 19500ns;

using Measurements = std::initializer_list<std::pair<std::string_view, double>>;

// Cores are process CPU, on all threads.
RunResult compare_with_real_fleet(const RunRequest& request, const FleetLayout& layout,
                                  Measurements real_measurements) {
  ClusterOptions options = make_fleet_options(layout);
  options.world.network.packet_cost = kRealPacketCost;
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

}  // namespace

RunResult run_calibration_scenario(const RunRequest& request) {
  return compare_with_real_fleet(request, make_measured_layout(),
                                 {{"commits_per_second", 250'003},
                                  {"controller_cores", 0.08},
                                  {"rate_limiter_cores", 0.12},
                                  {"sequencer_cores", 0.18},
                                  {"read_version_proxy_cores", 3.95},
                                  {"commit_proxy_cores", 1.67},
                                  {"resolver_cores", 0.14},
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

}  // namespace cirrus::simulator
