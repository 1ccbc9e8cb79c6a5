#include "workloads/bench/worker.h"

#include <unistd.h>

#include <thread>

#include "workloads/bench/timed_store.h"
#include "workloads/traffic/native_store.h"

namespace cirrus::bench {
namespace {

using namespace traffic;

constexpr Duration kViolationPrintInterval = 500ms;
constexpr uint32_t kConcurrentChunksPerJob = 64;
constexpr uint32_t kConcurrentTenantReads = 64;

template <typename Outcome>
void exit_on_error(const Outcome& outcome) {
  if (outcome.is_ok()) return;
  fmt::print(stderr, "cirruskv: {}\n", outcome.get_error().to_string());
  _exit(1);
}

class Worker {
 public:
  Worker(const BenchOptions& options, Job& job, Store& store, uint32_t index)
      : options_(options),
        job_(job),
        progress_(*job.progress),
        store_(store),
        index_(index),
        random_(Random(job.options.load.seed).draw_bits() + index) {}

  Task<> run() {
    TaskGroup background(co_await GetScheduler{});
    background.spawn(publish_violations_periodically());
    while (true) {
      const Phase phase = progress_.phase;
      exit_on_error(co_await run_phase(phase));
      publish_violations();
      ++progress_.finished_worker_count;
      const Phase finished_phase = phase == Phase::run_load ? Phase::drain : phase;
      while (progress_.phase <= finished_phase) co_await sleep_for(options_.poll_interval);
    }
  }

 private:
  Task<Status> run_phase(Phase phase) {
    if (!job_.options.traffic.is_loading_skipped) {
      if (phase == Phase::create_tenants && index_ == 0) co_return co_await store_.create_tenants();
      if (phase == Phase::prepare_data) co_return co_await run_chunks(ChunkAction::prepare);
    }
    if (phase == Phase::warm_caches) co_return co_await warm_caches();
    if (phase == Phase::run_load) co_await run_load();
    if (phase == Phase::audit) co_return co_await run_chunks(ChunkAction::audit);
    co_return Status();
  }

  static Task<Status> run_concurrently(size_t task_count, std::function<Task<Status>()> make_task) {
    std::vector<Task<Status>> tasks;
    while (tasks.size() < task_count) tasks.push_back(make_task());
    const std::vector<Status> statuses = co_await run_all(std::move(tasks));
    for (const Status& status : statuses) CIRRUS_CO_RETURN_IF_ERROR(status);
    co_return Status();
  }

  Task<Status> run_chunks(ChunkAction action) {
    const size_t task_count =
        std::max(4U, kConcurrentChunksPerJob / job_.options.get_worker_count());
    return run_concurrently(task_count, [this, action] {
      return process_chunks(
          *job_.traffic, store_, action, [this] { return progress_.step_count++; }, violations_,
          random_.draw_bits());
    });
  }

  Task<Status> warm_caches() {
    const size_t tenant_count = job_.traffic->get_tenant_names().size();
    return run_concurrently(kConcurrentTenantReads,
                            [this, tenant_count] { return read_from_tenants(tenant_count); });
  }

  Task<Status> read_from_tenants(size_t tenant_count) {
    const std::unique_ptr<Session> session = store_.open_session();
    const Bytes key = "session/";
    std::optional<Bytes> value;
    while (warmed_tenant_count_ < tenant_count) {
      session->begin(warmed_tenant_count_++);
      ++progress_.step_count;
      Status status = co_await session->get({&key, 1}, {&value, 1});
      if (!status.is_ok()) status = co_await session->on_error(status.get_error());
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
    co_return Status();
  }

  Task<> run_load() {
    const uint64_t worker_count = job_.options.get_worker_count();
    LoadOptions options = job_.options.load;
    const uint64_t first_client = uint64_t{options.client_count} * index_ / worker_count;
    options.client_count =
        uint64_t{options.client_count} * (index_ + 1) / worker_count - first_client;
    options.rate_per_second /= static_cast<double>(worker_count);
    options.seed = random_.draw_bits();
    LoadGenerator generator(
        {.traffic = *job_.traffic,
         .store = store_,
         .statistics = job_.worker_statistics[index_],
         .violations = violations_,
         .is_stopping = [this] { return progress_.phase != Phase::run_load; },
         .read_clock = [] { return Instant(std::chrono::steady_clock::now()); },
         .client_commit_counts = {&job_.client_commit_counts[first_client], options.client_count}},
        options);
    co_await generator.run();
  }

  Task<> publish_violations_periodically() {
    while (true) {
      co_await sleep_for(kViolationPrintInterval);
      publish_violations();
    }
  }

  void publish_violations() {
    const std::vector<std::string>& messages = violations_.get_messages();
    for (size_t index = published_violation_count_; index < messages.size(); ++index) {
      fmt::print(stderr, "violation: {}\n", messages[index]);
    }
    progress_.violation_count += violations_.get_count() - published_violation_count_;
    published_violation_count_ = violations_.get_count();
  }

  const BenchOptions& options_;
  Job& job_;
  JobProgress& progress_;
  Store& store_;
  uint32_t index_;
  Random random_;
  Violations violations_;
  uint64_t published_violation_count_ = 0;
  uint32_t warmed_tenant_count_ = 0;
};

void run_worker(const BenchOptions& options, Job& job, const ClientLibrary* library,
                uint32_t index) {
  RealRuntime runtime;
  runtime.set_minimum_severity(Severity::error);
  const std::vector<Bytes> tenant_names = job.traffic->get_tenant_names();
  std::optional<Database> database;
  std::unique_ptr<Store> store;
  if (library != nullptr) {
    store = make_library_store(*library, runtime, tenant_names, options.key_mode);

  } else {
    database.emplace(
        runtime, *options.cluster_file,
        DatabaseOptions{.transport = options.transport, .max_watch_count = UINT32_MAX});
    exit_on_error(runtime.run(
        database->wait_until_connected(std::min<Duration>(options.stall_timeout, 15s))));
    store = std::make_unique<NativeStore>(*database, tenant_names);
  }
  if (job.options.is_timing_operations) {
    store = make_timed_store(std::move(store), job.worker_statistics[index]);
  }
  Worker worker(options, job, *store, index);
  runtime.run(worker.run());
}

}  // namespace

void run_client_process(const BenchOptions& options, Job& job, uint32_t process_index) {
  std::optional<ClientLibrary> library;
  if (!options.library_path.empty()) {
    const Result<ClientLibrary> loaded =
        ClientLibrary::load(options.library_path, options.cluster_file_path);
    exit_on_error(loaded);
    library = *loaded;
  }
  const ClientLibrary* loaded_library = library ? &*library : nullptr;
  const uint32_t first_worker = process_index * job.options.threads_per_process;
  for (uint32_t thread = 1; thread < job.options.threads_per_process; ++thread) {
    std::thread(run_worker, std::cref(options), std::ref(job), loaded_library,
                first_worker + thread)
        .detach();
  }
  run_worker(options, job, loaded_library, first_worker);
  _exit(1);
}

}  // namespace cirrus::bench
