#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "simulator/faults/fault_catalog.h"

namespace cirrus::simulator {

// Everything that determines a run. An empty field is drawn from the seed.
struct RunRequest {
  uint64_t seed = 0;
  std::optional<EngineKind> engine;
  FaultLevel fault_level = FaultLevel::all;
  std::vector<std::string> workload_names;
  std::string script_name;

  // Has no influence on the run.
  std::optional<Severity> printed_severity;
};

struct RunResult {
  uint64_t trace_hash = 0;
  Duration simulated_time{};
  std::vector<std::string> violations;
  std::map<std::string, double> measurements;
};

using Scenario = RunResult (*)(const RunRequest&);

// Draws a cluster, its options, workloads and faults from the seed, and checks every promise.
RunResult run_random_scenario(const RunRequest& request);

// Loses or rolls back two of three zones, runs the documented commands, and checks that no intact
// data is deleted, that replicas agree and that no tenant sees another. It takes a tenth of the
// seeds of run_random_scenario().
RunResult run_disaster_scenario(const RunRequest& request);

// Loses or damages all copies of a team, or loses one disk in a power loss, and checks the losses
// that `cirruskv recover` lists. It takes a twentieth of the seeds of run_random_scenario().
RunResult run_lost_disks_scenario(const RunRequest& request);

// Restores marked snapshots of different instants, and checks that `cirruskv recover` keeps every
// commit that they hold. It takes a twentieth of the seeds of run_random_scenario().
RunResult run_restore_scenario(const RunRequest& request);

// Wipes a cluster and creates it again under running clients, which must fail without an effect.
RunResult run_recreation_scenario(const RunRequest& request);

// Stops, drains and adds storage nodes with uneven disks and partly compressible rows, and checks
// that the cluster fills no team and stops moving data. It takes one seed in 50.
RunResult run_uneven_disks_scenario(const RunRequest& request);

// 300 storage nodes and 2,000 clients at 250,000 transactions/s for 30 s, under the CPU cost model,
// through the loss of a log, lagging storage nodes and the replacement of a machine.
RunResult run_fleet_scenario(const RunRequest& request);

// 1,000 storage nodes and a 100 TB shard map at 1,000,000 transactions/s for 5 s, through the loss
// of a log.
RunResult run_large_fleet_scenario(const RunRequest& request);

// The load of run_fleet_scenario() without read version batching, which must saturate the
// sequencer.
RunResult run_unbatched_fleet_scenario(const RunRequest& request);

// Measures the latency on three availability zones with round trips of 0, 1 and 2 ms between them,
// and the outage after the power loss of one and of a further log machine.
RunResult run_availability_zone_scenario(const RunRequest& request);

// Checks that the cost model reproduces a real fleet's throughput and cores by role within 25%.
RunResult run_calibration_scenario(const RunRequest& request);

// The same for the throughput alone, with 1,000,000 transactions/s offered.
RunResult run_peak_calibration_scenario(const RunRequest& request);

// The same for the throughput of a saturated cluster of 36 machines, from 160 client processes and
// from 20.
RunResult run_many_clients_calibration_scenario(const RunRequest& request);
RunResult run_few_clients_calibration_scenario(const RunRequest& request);

// The same for the open loop of the slice, with the data in memory.
RunResult run_slice_calibration_scenario(const RunRequest& request);

}  // namespace cirrus::simulator
