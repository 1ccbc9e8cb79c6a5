#pragma once

#include "simulator/checks/commit_prober.h"
#include "simulator/scenarios/scenario.h"
#include "workloads/traffic/traffic_workload.h"

namespace cirrus::simulator {

struct LoadShape {
  uint64_t key_count = 0;
  uint32_t client_count = 0;  // Processes. Each serves a slice of the tenants.
  uint32_t clients_per_machine = 25;
  double transactions_per_second = 0;
  // Each client can keep this much of its arrivals in flight.
  Duration concurrent_arrivals = 100ms;
};

// A cluster under open-loop `tenant-mix` and the CPU cost model.
class LoadRun {
 public:
  // Returns once the cluster is fully replicated and holds the data.
  LoadRun(const RunRequest& request, ClusterOptions options, const LoadShape& shape);
  ~LoadRun() { world_.shut_down(); }

  SimulatedCluster& get_cluster() { return cluster_; }
  CommitProber& get_prober() { return prober_; }
  const LoadShape& get_shape() const { return shape_; }
  const traffic::LoadStatistics& get_statistics() const { return workload_.get_statistics(); }

  void start_clients();

  // Runs the world until the clients have run for `time`.
  void run_until(Duration time) { world_.run_for(start_time_ + time - world_.get_time()); }

  // Runs for `duration`, and records the throughput, the latency, and each role's cores in total
  // and in its busiest process, as measurements whose names begin with `phase`.
  void measure_load(std::string_view phase, Duration duration);

  // Stops the clients, and checks all data once the cluster is fully replicated.
  void audit_data();

  // Adds a violation unless the measurement `name` is within [minimum, maximum].
  void check_measurement(const std::string& name, double minimum, double maximum);
  void record_measurement(const std::string& name, double value);

  RunResult make_result();

 private:
  Task<> log_progress();
  Task<> run_client(Database& database);
  void wait_for_replication();

  LoadShape shape_;
  Violations violations_;
  std::map<std::string, double> measurements_;
  Duration start_time_{};
  size_t active_client_count_ = 0;
  traffic::TrafficWorkload workload_;
  SimulatedCluster cluster_;
  World& world_;
  CommitProber prober_;
};

}  // namespace cirrus::simulator
