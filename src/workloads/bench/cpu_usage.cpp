#include "workloads/bench/cpu_usage.h"

#include <ctime>
#include <fstream>

#include "cluster/status/cluster_status.h"

namespace cirrus::bench {
namespace {

std::string read_process_class(int process_id, const std::string& default_role) {
  std::ifstream arguments(fmt::format("/proc/{}/cmdline", process_id));
  for (std::string argument; std::getline(arguments, argument, '\0');) {
    if (argument == "--class" && std::getline(arguments, argument, '\0')) return argument;
  }
  return default_role;
}

std::string join_roles(const std::vector<RoleKind>& roles) {
  std::string text;
  for (const RoleKind role : roles) {
    text += fmt::format("{}{}", text.empty() ? "" : "+", get_role_name(role));
  }
  return text.empty() ? "spare" : text;
}

}  // namespace

CpuSample sample_local_processes(std::span<const int> process_ids,
                                 const std::string& default_role) {
  CpuSample sample;
  for (const int process_id : process_ids) {
    clockid_t clock = 0;
    timespec time{};
    if (clock_getcpuclockid(process_id, &clock) != 0 || clock_gettime(clock, &time) != 0) continue;
    sample[std::to_string(process_id)] = {read_process_class(process_id, default_role),
                                          time.tv_sec * 1s + time.tv_nsec * 1ns};
  }
  return sample;
}

Task<CpuSample> sample_cluster(rpc::Transport& transport, ClusterFile cluster_file) {
  const ClusterStatus status =
      co_await fetch_cluster_status(transport, std::move(cluster_file), {.include_metrics = true});
  CpuSample sample;
  for (const ObservedNode& node : status.nodes) {
    sample[fmt::format("{}/{}", node.report.node.id, node.report.boot_id)] = {
        join_roles(get_active_roles(status, node)), node.report.cpu_time};
  }
  co_return sample;
}

std::map<std::string, double> compute_cpu_seconds(const CpuSample& start, const CpuSample& end) {
  std::map<std::string, double> seconds_by_roles;
  for (const auto& [name, process] : end) {
    const auto earlier = start.find(name);
    const Duration start_time = earlier == start.end() ? Duration() : earlier->second.cpu_time;
    seconds_by_roles[process.roles] += to_seconds(process.cpu_time - start_time);
  }
  return seconds_by_roles;
}

}  // namespace cirrus::bench
