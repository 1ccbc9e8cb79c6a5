#pragma once

#include "protocol/controller_messages.h"
#include "simulator/simulated_cluster.h"

namespace cirrus::simulator {

// A cluster with fixed rows, whose storage nodes have disks of their own. No client writes after
// the load, so only the cluster's own transfers can fill a disk.
class LoadedCluster {
 public:
  static constexpr size_t kRowBytes = 4000;

  // Six machines for the other roles, in the availability zones "az0" to "az2" if
  // `has_availability_zones`, and no storage node.
  static ClusterOptions make_options(bool has_availability_zones);

  LoadedCluster(uint64_t seed, ClusterOptions options);

  SimulatedCluster& get_cluster() { return cluster_; }
  Metadata get_metadata() { return cluster_.inspect_with_metadata().metadata.value(); }
  // The size of the engine's tables on `node`.
  static uint64_t count_table_bytes(Process& node);

  // The node then creates a ballast file of the matching size.
  static void resize_disk(Process& node, uint64_t capacity_bytes);

  Process& add_storage_node(std::string availability_zone = {},
                            uint64_t capacity_bytes = DiskDevice::kDefaultCapacityBytes);
  const ProcessList& get_storage_nodes() const { return storage_nodes_; }
  ProcessList list_members(const Team& team);

  // Appends rows of kRowBytes. Prefix encoding shrinks a compressible one to about a third, and
  // compression to a tenth.
  Status append_rows(size_t row_count, bool is_compressible);
  // Fails unless a sample of the rows is intact.
  Status check_rows();

  Status configure(ConfigureRequest request);
  Status drain_node(const Process& node);

  // Returns whether, within `timeout`, no shard has moved and no team has changed for a period that
  // exceeds the distributor's timeouts.
  bool wait_until_idle(Duration timeout = 10min);

  // The number of trace events with `name` since the last reset. The name "team_full" stands for
  // those that make a team full.
  size_t count_events(const std::string& name) { return event_counts_[name]; }
  void reset_event_counts() { event_counts_.clear(); }

 private:
  void record_event(const TraceEvent& event);

  std::vector<bool> is_compressible_by_row_;
  ProcessList storage_nodes_;
  std::map<std::string, size_t> event_counts_;
  std::set<std::string> full_team_names_;
  Duration last_change_time_{};
  SimulatedCluster cluster_;
};

}  // namespace cirrus::simulator
