#pragma once

#include <map>
#include <span>
#include <string>

#include "protocol/cluster_file.h"
#include "rpc/transport.h"

namespace cirrus::bench {

struct ProcessCpu {
  std::string roles;  // Joined by '+'.
  Duration cpu_time{};
};

// The CPU time that some processes have used since they started, by a name unique to each.
using CpuSample = std::map<std::string, ProcessCpu>;

// Leaves out the processes that have exited. A process's role is its `--class` argument, as of
// FoundationDB's server, or else `default_role`.
CpuSample sample_local_processes(std::span<const int> process_ids, const std::string& default_role);

// Asks the nodes of a CirrusKV cluster.
Task<CpuSample> sample_cluster(rpc::Transport& transport, ClusterFile cluster_file);

// Returns the CPU seconds between two samples, by the roles that the processes had at the end. A
// process that exited meanwhile is left out.
std::map<std::string, double> compute_cpu_seconds(const CpuSample& start, const CpuSample& end);

}  // namespace cirrus::bench
