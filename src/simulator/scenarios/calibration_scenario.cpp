#include "simulator/scenarios/fleet_layout.h"

namespace cirrus::simulator {
namespace {

constexpr double kTolerance = 0.25;

// Measured on real machines with make_measured_layout(). Cores are process CPU, on all threads.
constexpr std::array<std::pair<std::string_view, double>, 9> kRealMeasurements = {{
    {"commits_per_second", 249'946},
    {"controller_cores", 0.08},
    {"rate_limiter_cores", 0.10},
    {"sequencer_cores", 0.12},
    {"read_version_proxy_cores", 3.93},
    {"commit_proxy_cores", 2.21},
    {"resolver_cores", 0.21},
    {"log_cores", 2.63},
    {"storage_cores", 21.14},
}};

}  // namespace

RunResult run_calibration_scenario(const RunRequest& request) {
  const FleetLayout layout = make_measured_layout();
  LoadRun run(request, make_fleet_options(layout), layout.load);
  run.start_clients();
  run.run_until(1s);
  run.measure_load("steady", 1s);
  for (const auto& [name, value] : kRealMeasurements) {
    run.check_measurement(fmt::format("steady_{}", name), value * (1 - kTolerance),
                          value * (1 + kTolerance));
  }
  return run.make_result();
}

}  // namespace cirrus::simulator
