#include "simulator/scenarios/workload_driver.h"

#include <absl/cleanup/cleanup.h>

namespace cirrus::simulator {
namespace {

constexpr Duration kPollInterval = 100ms;

}  // namespace

WorkloadDriver::WorkloadDriver(SimulatedCluster& cluster,
                               const std::vector<std::string>& workload_names, size_t client_count)
    : cluster_(cluster) {
  World& world = cluster.get_world();
  for (const std::string& name : workload_names) {
    workloads_.push_back({name, *make_workload(name, world.get_random().draw_bits())});
  }
  for (RunningWorkload& running : workloads_) cluster.get_client().spawn(run_phases(running));
  for (size_t index = 0; index < client_count; ++index) {
    Process& process = world.add_process(fmt::format("client{}", index));
    process.set_main(
        [this, &process](Runtime& runtime) { return run_client_process(runtime, process); });
    clients_.push_back(&process);
  }
}

Task<> WorkloadDriver::run_phases(RunningWorkload& running) {
  Database& database = cluster_.get_database();
  co_await running.workload->set_up(database.get_runtime(), database);
  running.phase = "run_client";
  running.is_set_up.set_value(true);
  while (!running.workload->is_stopping() || running.active_client_count > 0) {
    co_await sleep_for(kPollInterval);
  }
  running.phase = "check";
  co_await running.workload->check(database.get_runtime(), database);
  running.phase = "finished";
  ++finished_count_;
}

Task<> WorkloadDriver::run_client_process(Runtime& runtime, Process& process) {
  Database& database = cluster_.open_database(process);
  // The other clients have a connection string, and must follow the coordinators without a file.
  if (runtime.get_random().draw_boolean()) {
    database.get_options().reload_cluster_file = [this] { return cluster_.get_cluster_file(); };
  }
  TaskGroup tasks(runtime.get_scheduler());
  for (RunningWorkload& running : workloads_) tasks.spawn(run_client(running, runtime, database));
  co_await tasks.join();
}

Task<> WorkloadDriver::run_client(RunningWorkload& running, Runtime& runtime, Database& database) {
  co_await running.is_set_up;
  if (running.workload->is_stopping()) co_return;
  ++running.active_client_count;
  const absl::Cleanup decrement_count = [&running] { --running.active_client_count; };
  co_await running.workload->run_client(runtime, database);
}

void WorkloadDriver::request_stop() {
  for (RunningWorkload& running : workloads_) running.workload->request_stop();
}

std::string WorkloadDriver::describe_progress() const {
  std::string description;
  for (const RunningWorkload& running : workloads_) {
    description +=
        fmt::format("{}{}: {}", description.empty() ? "" : ", ", running.name, running.phase);
  }
  return description;
}

std::vector<std::string> WorkloadDriver::get_violations() const {
  std::vector<std::string> messages;
  for (const RunningWorkload& running : workloads_) {
    for (const std::string& message : running.workload->get_violations().get_messages()) {
      messages.push_back(fmt::format("{}: {}", running.name, message));
    }
  }
  return messages;
}

uint64_t WorkloadDriver::get_commit_count() const {
  uint64_t count = 0;
  for (const RunningWorkload& running : workloads_) count += running.workload->get_commit_count();
  return count;
}

}  // namespace cirrus::simulator
