#include "simulator/scenarios/load_run.h"

namespace cirrus::simulator {

RunResult run_calibration_scenario(const RunRequest& request) {
  ClusterOptions options;
  options.machines.assign(8, {kStatelessOnly});
  options.machines.insert(options.machines.end(), 3, {kLogOnly});
  options.machines.insert(options.machines.end(), 3, {kStorageOnly});
  options.world.network.min_latency = 20us;
  options.world.network.max_latency = 50us;

  RunResult total;
  for (const int rate : {2'000, 20'000}) {
    LoadRun run(request, options, {100'000, 4, static_cast<double>(rate)});
    run.start_clients();
    run.run_until(2s);
    run.measure_load(fmt::format("rate_{}", rate), 3s);
    RunResult result = run.make_result();
    total.trace_hash ^= result.trace_hash;
    total.simulated_time += result.simulated_time;
    total.violations.insert(total.violations.end(), result.violations.begin(),
                            result.violations.end());
    total.measurements.merge(result.measurements);
  }
  total.measurements.erase("commit_count");
  return total;
}

}  // namespace cirrus::simulator
