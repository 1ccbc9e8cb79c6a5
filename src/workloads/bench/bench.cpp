#include "workloads/bench/bench.h"

#include <cstdlib>
#include <deque>

namespace cirrus::bench {
namespace {

constexpr Duration kProcessCheckInterval = 100ms;

class BenchDriver {
 public:
  BenchDriver(RealRuntime& runtime, const BenchOptions& options, std::deque<JobMonitor>& jobs)
      : runtime_(runtime), options_(options), jobs_(jobs), transport_(runtime, options.transport) {}

  Task<Result<BenchResult>> run() {
    co_await race(run_phases(), watch_processes(), watch_signals());
    CIRRUS_CO_RETURN_IF_ERROR(status_);
    for (const JobMonitor& job : jobs_) result_.jobs.push_back(job.get_result());
    co_return result_;
  }

 private:
  Task<> run_phases() {
    co_await wait_for_workers("created the tenants");
    co_await run_phase(Phase::prepare_data, "prepared the data");
    if (options_.is_load_only) co_return;
    if (options_.is_warming_caches)
      co_await run_phase(Phase::warm_caches, "warmed the client caches");
    if (!status_.is_ok()) co_return;
    co_await sleep_for(options_.start_unix_time - get_unix_time());
    for (JobMonitor& job : jobs_) job.start_phase(Phase::run_load);
    co_await race(measure_load(), print_progress());
    co_await run_phase(Phase::drain, "drained the load");
    if (options_.is_audited) co_await run_phase(Phase::audit, "audited the data");
    result_.is_audited = options_.is_audited;
  }

  Task<> watch_processes() {
    while (status_.is_ok()) {
      co_await sleep_for(kProcessCheckInterval);
      for (JobMonitor& job : jobs_) {
        if (status_.is_ok()) status_ = job.check_processes();
      }
    }
  }

  Task<> watch_signals() {
    while (true) {
      co_await runtime_.wait_for_termination_signal();
      if (!measurement_interrupted_.has_waiters()) break;
      measurement_interrupted_.notify_all();
    }
    status_ = make_error(ErrorCode::operation_cancelled, "interrupted outside the measurement");
  }

  Task<> run_phase(Phase phase, const char* description) {
    if (!status_.is_ok()) co_return;
    for (JobMonitor& job : jobs_) job.start_phase(phase);
    co_await wait_for_workers(description);
  }

  Task<> wait_for_workers(const char* description) {
    const Instant start_time = runtime_.get_time();
    for (const JobMonitor& job : jobs_) {
      Instant progress_time = runtime_.get_time();
      for (uint64_t count = 0; !job.is_phase_finished();) {
        co_await sleep_for(options_.poll_interval);
        const uint64_t previous_count = std::exchange(count, job.get_progress_count());
        if (count != previous_count) {
          progress_time = runtime_.get_time();
        }
        if (runtime_.get_time() - progress_time < options_.stall_timeout) continue;
        status_ = make_error(ErrorCode::timed_out,
                             "no progress for {} s before the clients had {}; check the cluster's "
                             "status, or raise --stall-timeout",
                             to_seconds(options_.stall_timeout), description);
        co_return;
      }
    }
    if (!options_.is_printing_progress) co_return;
    fmt::print(stderr, "{} in {:.1f} s\n", description,
               to_seconds(runtime_.get_time() - start_time));
  }

  // Server CPU is sampled outside the measured interval, so a slow reply can only overstate it.
  Task<> measure_load() {
    co_await sleep_for(options_.warmup);
    const CpuSample start_cpu = co_await sample_servers();
    const Instant start_time = runtime_.get_time();
    for (JobMonitor& job : jobs_) job.start_measurement();
    result_.start_unix_time = get_unix_time();
    co_await race(run_timer(options_.duration), wait_for_notification(measurement_interrupted_),
                  observe_commits());
    for (JobMonitor& job : jobs_) job.end_measurement();
    result_.duration = runtime_.get_time() - start_time;
    getloadavg(&result_.load_average, 1);
    const CpuSample end_cpu = co_await sample_servers();
    if (!start_cpu.empty()) result_.server_cpu_seconds = compute_cpu_seconds(start_cpu, end_cpu);
  }

  Task<CpuSample> sample_servers() {
    if (!options_.is_server_cpu_measured) co_return CpuSample();
    if (!options_.server_process_ids.empty() || !options_.cluster_file) {
      co_return sample_local_processes(options_.server_process_ids, "server");
    }
    co_return co_await sample_cluster(transport_, *options_.cluster_file);
  }

  Task<> observe_commits() {
    while (true) {
      co_await sleep_for(options_.poll_interval);
      for (JobMonitor& job : jobs_) job.observe_commits();
    }
  }

  Task<> print_progress() {
    if (!options_.is_printing_progress) co_await sleep_forever();
    const Instant start_time = runtime_.get_time();
    for (int64_t second = 1;; ++second) {
      const Instant previous_time = runtime_.get_time();
      co_await sleep_for(start_time + second * 1s - previous_time);
      std::string line = fmt::format("{:4} s", second);
      for (JobMonitor& job : jobs_) {
        line += "  " + job.format_progress(runtime_.get_time() - previous_time);
      }
      // The measurement begins once the servers have reported their CPU time, which may be late.
      const bool is_warm_up =
          second * 1s <= options_.warmup || result_.start_unix_time == Duration::zero();
      fmt::print(stderr, "{}{}\n", line, is_warm_up ? "  (warm-up)" : "");
    }
  }

  RealRuntime& runtime_;
  const BenchOptions& options_;
  std::deque<JobMonitor>& jobs_;
  rpc::Transport transport_;
  Condition measurement_interrupted_;
  Status status_;
  BenchResult result_;
};

}  // namespace

uint64_t BenchResult::get_violation_count() const {
  uint64_t count = 0;
  for (const JobResult& job : jobs) count += job.violation_count;
  return count;
}

Result<BenchResult> run_bench(const BenchOptions& options) {
  RealRuntime::block_termination_signals();
  std::deque<JobMonitor> jobs;
  for (const JobOptions& job_options : options.jobs) {
    CIRRUS_RETURN_IF_ERROR(jobs.emplace_back(options, job_options).start_processes());
  }
  RealRuntime runtime;
  runtime.set_minimum_severity(Severity::error);
  BenchDriver driver(runtime, options, jobs);
  return runtime.run(driver.run());
}

}  // namespace cirrus::bench
