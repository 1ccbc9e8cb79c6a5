#pragma once

#include <atomic>

#include "workloads/bench/bench_options.h"
#include "workloads/traffic/catalog.h"
#include "workloads/traffic/shared_array.h"

namespace cirrus::bench {

// The parent starts each phase once every worker has finished the one before.
enum class Phase : uint8_t {
  create_tenants,
  prepare_data,
  warm_caches,  // Each worker reads from every tenant once.
  run_load,
  drain,  // Starts while run_load is still going, and ends it.
  audit,
};

struct JobProgress {
  std::atomic<Phase> phase;
  std::atomic<uint32_t> finished_worker_count;
  // Chunks taken, or tenants read, in the current phase.
  std::atomic<uint64_t> step_count;
  std::atomic<uint64_t> violation_count;
};

// The state that a job's workers share with each other and with the parent process.
struct Job {
  explicit Job(const JobOptions& job_options)
      : options(job_options),
        traffic(traffic::make_traffic(options.traffic)),
        worker_statistics(options.get_worker_count()),
        client_commit_counts(options.load.client_count) {}

  const JobOptions options;
  const std::unique_ptr<traffic::Traffic> traffic;
  traffic::SharedValue<JobProgress> progress;
  traffic::SharedArray<traffic::LoadStatistics> worker_statistics;
  traffic::SharedArray<traffic::Count> client_commit_counts;
};

}  // namespace cirrus::bench
