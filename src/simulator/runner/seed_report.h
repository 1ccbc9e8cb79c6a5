#pragma once

#include <map>
#include <string>
#include <vector>

#include "simulator/runner/worker_pool.h"
#include "simulator/scenarios/scenario.h"

namespace cirrus::simulator {

// The outcome of one seed, as a worker passes it to its parent.
struct SeedReport {
  uint64_t seed = 0;
  uint64_t trace_hash = 0;
  double simulated_seconds = 0;
  double wall_seconds = 0;
  double cpu_seconds = 0;
  std::vector<std::string> violations;
  std::map<std::string, double> measurements;
  std::vector<size_t> reached_probes;  // Indexes into get_probes().

  // What the worker printed before the report.
  std::string output;
};

// With `should_rerun`, runs the scenario twice; a different trace hash is a violation.
SeedReport run_seed(Scenario scenario, const RunRequest& request, bool should_rerun);

// One line of JSON.
std::string encode_report(const SeedReport& report);

// A worker that printed no report yields a violation that quotes its assertion or its signal.
SeedReport decode_report(const WorkerExit& exit);

}  // namespace cirrus::simulator
