#include "workloads/bench/job_monitor.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "workloads/bench/worker.h"

namespace cirrus::bench {

using traffic::LoadStatistics;

JobMonitor::JobMonitor(const BenchOptions& options, const JobOptions& job_options)
    : options_(options), job_(job_options), result_{.options = job_options} {}

JobMonitor::~JobMonitor() {
  for (const int process_id : process_ids_) kill(process_id, SIGKILL);
  for (const int process_id : process_ids_) waitpid(process_id, nullptr, 0);
}

Status JobMonitor::start_processes() {
  const pid_t parent_id = getpid();
  for (uint32_t index = 0; index < job_.options.process_count; ++index) {
    const pid_t process_id = fork();
    if (process_id < 0) {
      return make_error(ErrorCode::operation_failed, "fork: {}", std::strerror(errno));
    }
    if (process_id == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      if (getppid() != parent_id) _exit(1);
      run_client_process(options_, job_, index);
    }
    process_ids_.push_back(process_id);
  }
  return {};
}

Status JobMonitor::check_processes() {
  for (const int process_id : process_ids_) {
    int status = 0;
    if (waitpid(process_id, &status, WNOHANG) != process_id) continue;
    Error error = make_error(ErrorCode::operation_failed, "client process {} ended with {} {}",
                             process_id, WIFSIGNALED(status) ? "signal" : "exit status",
                             WIFSIGNALED(status) ? WTERMSIG(status) : WEXITSTATUS(status));
    std::erase(process_ids_, process_id);
    return error;
  }
  return {};
}

void JobMonitor::start_phase(Phase phase) {
  // Workers may have left run_load early, after errors, and then they count for drain.
  if (phase != Phase::drain) job_.progress->finished_worker_count = 0;
  job_.progress->step_count = 0;
  job_.progress->phase = phase;
}

bool JobMonitor::is_phase_finished() const {
  return job_.progress->finished_worker_count == job_.options.get_worker_count();
}

uint64_t JobMonitor::get_progress_count() const {
  const CommitCounts counts = sum_commit_counts();
  return job_.progress->step_count + counts.read_only + counts.writing;
}

void JobMonitor::start_measurement() {
  start_statistics_ = sum_statistics();
  start_cpu_ = sample_local_processes(process_ids_, "client");
  start_client_counts_.assign(job_.client_commit_counts.begin(), job_.client_commit_counts.end());
  result_.timeline = {sum_commit_counts(), get_unix_time()};
}

void JobMonitor::observe_commits() {
  result_.timeline.record_progress(sum_commit_counts(), get_unix_time());
}

void JobMonitor::end_measurement() {
  observe_commits();
  result_.statistics = sum_statistics();
  result_.client_cpu_seconds =
      compute_cpu_seconds(start_cpu_, sample_local_processes(process_ids_, "client"))["client"];
  result_.statistics.add(start_statistics_, -1);
  std::vector<int64_t> counts(start_client_counts_.size());
  for (size_t client = 0; client < counts.size(); ++client) {
    counts[client] = job_.client_commit_counts[client].get() - start_client_counts_[client].get();
  }
  std::ranges::sort(counts);
  result_.min_client_commit_count = counts.front();
  result_.median_client_commit_count = counts[counts.size() / 2];
}

std::string JobMonitor::format_progress(Duration interval) {
  LoadStatistics recent = sum_statistics();
  recent.add(printed_statistics_, -1);
  printed_statistics_.add(recent, 1);
  return fmt::format(
      "{} {:8.0f} commits/s {:7.0f} writing, p99 {:7.2f} ms read-only {:7.2f} ms writing",
      job_.options.workload_name, recent.get_commit_count() / to_seconds(interval),
      recent.write_commit_count.get() / to_seconds(interval),
      1e3 * to_seconds(recent.read_only_latency.compute_quantile(0.99)),
      1e3 * to_seconds(recent.writing_latency.compute_quantile(0.99)));
}

JobResult JobMonitor::get_result() const {
  JobResult result = result_;
  LoadStatistics drained = sum_statistics();
  drained.add(start_statistics_, -1);
  result.max_latency = std::max(drained.read_only_latency.compute_quantile(1),
                                drained.writing_latency.compute_quantile(1));
  result.violation_count = job_.progress->violation_count;
  return result;
}

CommitCounts JobMonitor::sum_commit_counts() const {
  CommitCounts counts;
  for (const LoadStatistics& statistics : job_.worker_statistics) {
    counts.read_only += statistics.read_only_commit_count.get();
    counts.writing += statistics.write_commit_count.get();
  }
  return counts;
}

LoadStatistics JobMonitor::sum_statistics() const {
  LoadStatistics total;
  for (const LoadStatistics& statistics : job_.worker_statistics) total.add(statistics, 1);
  return total;
}

}  // namespace cirrus::bench
