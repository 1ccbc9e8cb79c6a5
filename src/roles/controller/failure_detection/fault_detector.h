#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "roles/controller/placement/placement.h"

namespace cirrus::controller {

// Why a generation must end.
struct Fault {
  std::string reason;
  // Placement avoids these nodes for a time.
  std::set<NodeId> blamed_nodes;
  // False if only the behaviour of the roles, and no node's own state, shows the fault.
  bool is_cause_certain = true;
  // Another controller should run the recovery.
  bool is_controller_suspect = false;
  // The generation works, is not overloaded, and tolerates as many faults as its successor would.
  bool is_improvement = false;
};

// Decides from heartbeats and from the committed version whether one generation can continue.
class FaultDetector {
 public:
  FaultDetector(const NodeRegistry& registry, const ClusterView& first_view,
                std::map<NodeId, BootId> boot_ids, Duration commit_stall_timeout);

  // Requires: version > get_committed_version().
  void record_committed_version(Version version);
  Version get_committed_version() const { return committed_version_; }
  bool has_committed() const { return committed_version_ > start_version_; }
  Duration get_stall_duration() const { return registry_.get_clock() - last_progress_time_; }
  Duration get_stall_timeout() const { return commit_stall_timeout_; }

  // Restarts the commit stall timeout if the disks of all replicas of a log group hang. A recovery
  // would have to wait for the same writes. It also does so while a log awaits disk space, which
  // only this generation's trims free; the placement reconciler moves that log if another node has
  // room.
  void discount_disk_wait();

  std::optional<Fault> find_fault() const;

 private:
  std::optional<Fault> find_node_fault(const PlacedRole& role) const;
  std::optional<Fault> find_role_fault(const PlacedRole& role) const;
  std::set<NodeId> find_suspects() const;

  const NodeRegistry& registry_;
  std::vector<LogGroup> log_groups_;
  std::vector<PlacedRole> roles_;
  std::map<NodeId, BootId> boot_ids_;
  ViewId first_view_id_;
  Duration commit_stall_timeout_;
  Version start_version_;
  Version committed_version_;
  Duration last_progress_time_;
};

}  // namespace cirrus::controller
