#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/cluster_file.h"
#include "rpc/transport.h"
#include "workloads/bench/library_store.h"
#include "workloads/traffic/load_generator.h"
#include "workloads/traffic/traffic_options.h"

namespace cirrus::bench {

// One workload, and the client processes that run it.
struct JobOptions {
  std::string workload_name;
  traffic::TrafficOptions traffic;
  traffic::LoadOptions load;  // Totals over all threads.
  uint32_t process_count = 1;
  uint32_t threads_per_process = 1;
  // Times each read version, read and commit. It is off because it adds client CPU time to every
  // operation; set it to see which operation a latency comes from.
  bool is_timing_operations = false;

  uint32_t get_worker_count() const { return process_count * threads_per_process; }
};

struct BenchOptions {
  // The first job is the measured one; the others are its neighbors.
  std::vector<JobOptions> jobs;

  // Absent if the cluster is not CirrusKV.
  std::optional<ClusterFile> cluster_file;
  rpc::TransportOptions transport;

  // Empty for the native client.
  std::string library_path;
  std::string cluster_file_path;
  KeyMode key_mode = KeyMode::tenants;

  // If not empty, server CPU time is that of these local processes.
  std::vector<int> server_process_ids;

  bool is_server_cpu_measured = true;

  // Stops after preparing the data.
  bool is_load_only = false;
  bool is_warming_caches = true;
  // When the warm-up begins, as a duration since the Unix epoch. A past time means at once.
  Duration start_unix_time{};
  // How often workers and the parent look at shared memory; the resolution of commit gaps.
  Duration poll_interval = 2ms;
  Duration warmup = 2s;
  Duration duration = 10s;
  // Fails the run if preparing, draining or auditing makes no progress for this long.
  Duration stall_timeout = 120s;
  bool is_audited = true;
  bool is_printing_progress = true;
};

}  // namespace cirrus::bench
