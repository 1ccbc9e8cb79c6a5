#pragma once

#include <memory>
#include <string>
#include <vector>

#include "simulator/simulated_cluster.h"
#include "workloads/workload.h"

namespace cirrus::simulator {

// Takes workloads through their phases on a cluster. It never runs the world itself.
class WorkloadDriver {
 public:
  // Adds the client processes, and starts the set-up. The clients begin when it is complete.
  WorkloadDriver(SimulatedCluster& cluster, const std::vector<std::string>& workload_names,
                 size_t client_count);

  const ProcessList& get_clients() const { return clients_; }

  // Stops the clients, and then checks the final state.
  void request_stop();
  bool is_finished() const { return finished_count_ == workloads_.size(); }

  // Names the phase of each workload that has not finished.
  std::string describe_progress() const;

  std::vector<std::string> get_violations() const;
  uint64_t get_commit_count() const;

 private:
  struct RunningWorkload {
    std::string name;
    std::unique_ptr<Workload> workload;
    Future<bool> is_set_up;
    size_t active_client_count = 0;
    std::string_view phase = "set_up";
  };

  Task<> run_phases(RunningWorkload& running);
  Task<> run_client_process(Runtime& runtime, Process& process);
  static Task<> run_client(RunningWorkload& running, Runtime& runtime, Database& database);

  SimulatedCluster& cluster_;
  std::vector<RunningWorkload> workloads_;
  ProcessList clients_;
  size_t finished_count_ = 0;
};

}  // namespace cirrus::simulator
