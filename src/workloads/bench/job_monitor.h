#pragma once

#include <vector>

#include "workloads/bench/commit_timeline.h"
#include "workloads/bench/cpu_usage.h"
#include "workloads/bench/job.h"

namespace cirrus::bench {

// What one job did during the measured interval.
struct JobResult {
  JobOptions options;
  traffic::LoadStatistics statistics;
  // Includes the transactions that were still running at the end.
  Duration max_latency{};
  CommitTimeline timeline{{}, {}};
  int64_t min_client_commit_count = 0;
  int64_t median_client_commit_count = 0;
  double client_cpu_seconds = 0;
  uint64_t violation_count = 0;
};

// The parent's side of one job: it forks the client processes and observes their shared counters.
class JobMonitor {
 public:
  JobMonitor(const BenchOptions& options, const JobOptions& job_options);
  JobMonitor(const JobMonitor&) = delete;
  JobMonitor& operator=(const JobMonitor&) = delete;
  // Kills the client processes that still run.
  ~JobMonitor();

  // Requires: the calling process has one thread.
  Status start_processes();

  // Fails if a client process has exited.
  Status check_processes();

  void start_phase(Phase phase);
  bool is_phase_finished() const;

  // Changes whenever a worker makes progress in any phase.
  uint64_t get_progress_count() const;

  void start_measurement();
  // The interval between calls is the resolution of the longest commit gap.
  void observe_commits();
  void end_measurement();

  // Describes the transactions since the previous call.
  std::string format_progress(Duration interval);

  // Requires: the load has drained.
  JobResult get_result() const;

 private:
  CommitCounts sum_commit_counts() const;

  traffic::LoadStatistics sum_statistics() const;

  const BenchOptions& options_;
  Job job_;
  std::vector<int> process_ids_;
  traffic::LoadStatistics printed_statistics_;
  traffic::LoadStatistics start_statistics_;
  std::vector<traffic::Count> start_client_counts_;
  CpuSample start_cpu_;

  JobResult result_;
};

}  // namespace cirrus::bench
