#pragma once

#include <map>
#include <string>
#include <vector>

#include "workloads/bench/job_monitor.h"

namespace cirrus::bench {

struct BenchResult {
  std::vector<JobResult> jobs;
  // The measured interval.
  Duration start_unix_time{};
  Duration duration{};
  // By the roles of each process. Empty if the servers could not be observed.
  std::map<std::string, double> server_cpu_seconds;
  double load_average = 0;  // Of this machine, over the last minute.
  bool is_audited = false;

  uint64_t get_violation_count() const;
};

// Forks the client processes, prepares the data, runs and measures the load, and audits the data.
// Clients retry through outages. SIGINT or SIGTERM ends the measurement early, and at any other
// time fails the run. Progress goes to stderr. Requires: the process has one thread.
Result<BenchResult> run_bench(const BenchOptions& options);

}  // namespace cirrus::bench
