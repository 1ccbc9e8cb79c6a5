#pragma once

#include "protocol/node_messages.h"
#include "roles/controller/placement/node_demand.h"

namespace cirrus::controller {

struct RoleCounts {
  uint32_t commit_proxies = 1;
  uint32_t read_version_proxies = 1;
  uint32_t resolvers = 1;
  uint32_t log_groups = 1;
  bool has_sequencer_node = false;  // If not, the sequencer shares the first commit proxy's.
  bool has_resolver_nodes = false;  // If not, the first resolver shares the sequencer's.
};

// The live nodes that accept one kind of role, and their distinct hosts.
struct NodePool {
  uint32_t node_count = 0;
  uint32_t host_count = 0;
};

struct NodePools {
  NodePool stateless;
  NodePool log;
  NodePool storage;
};

// Derives the role counts from the load that the nodes report. Each further instance of a role
// splits its batches and is one more process that a commit waits for, so a cluster of any size has
// one of each until a resource runs short. Packets and disks limit a machine, so only a further
// host relieves them. CPU time limits each node.
//
// Invariant: no threshold is reached by work that a role repeats for each instance, or that it
// increases when it has time. A count would otherwise grow by itself.
class RoleDemand {
 public:
  explicit RoleDemand(const ControllerOptions& options) : options_(options) {}

  void advance_clock(Duration now);

  // Counts the work of a node between two of its reports.
  void record_work(const NodeReport& previous, const NodeReport& report);

  // Call it for each generation.
  void record_generation(const ClusterView& view);
  // Call it when a generation ends. More instances then cost no further recovery, and an overload
  // may be what has ended it, before the load could count as sustained.
  void adopt_excess_load();
  // Starts from the counts that the previous controller chose.
  void adopt_counts(const ClusterView& view);

  // The configured counts, with each automatic one derived from the load.
  RoleCounts compute_counts(const ClusterConfiguration& configuration,
                            const NodePools& pools) const;

  // The nodes that the CPU time of the commit proxies and the sequencer needs.
  uint32_t get_commit_node_count() const { return commit_cpu_.get_node_count(); }

 private:
  // A further instance of most roles costs a recovery, so a burst must not add one.
  static constexpr uint32_t kShortSampleCount = 2;
  static constexpr uint32_t kLongSampleCount = 8;

  void record_traffic(const RoleHealth& previous, const RoleHealth& role, const DiskSpace& space);
  void record_cpu_time(const NodeReport& previous, const NodeReport& report);
  uint32_t count_commit_proxies(const NodePool& pool) const;
  uint32_t count_read_version_proxies(const NodePool& pool, uint32_t used_host_count) const;
  uint32_t count_log_groups(const NodePools& pools, uint32_t replica_count) const;

  const ControllerOptions& options_;
  NodeDemand read_version_packets_{options_, kShortSampleCount};
  NodeDemand read_version_cpu_{options_, kShortSampleCount};
  NodeDemand commit_traffic_{options_, kLongSampleCount};
  NodeDemand commit_cpu_{options_, kShortSampleCount};
  NodeDemand resolver_cpu_{options_, kLongSampleCount};
  // These three count log groups.
  NodeDemand log_confirmations_{options_, kLongSampleCount};
  NodeDemand log_traffic_{options_, kLongSampleCount};
  NodeDemand log_cpu_{options_, kLongSampleCount};

  Duration clock_{};
  // Of the current or the last generation.
  uint32_t read_version_proxy_count_ = 0;
  uint32_t commit_proxy_count_ = 0;
  uint32_t resolver_count_ = 0;
  uint32_t log_group_count_ = 0;
  uint32_t replica_count_ = 1;
};

// Whether there are commit proxies, and none is on the node of the sequencer.
bool is_sequencer_apart(const TransactionRoles& roles);

}  // namespace cirrus::controller
