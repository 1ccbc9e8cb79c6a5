#pragma once

#include <map>
#include <set>

#include "roles/controller/controller.h"

namespace cirrus::controller {

// Finds the nodes that are much slower than the median node, and decides when roles leave them.
//
// Placement sees a snapshot of the slow nodes, so each snapshot causes at most one recovery. One is
// taken when a node with a role has been slow for `slow_machine_period`. If that node is fast again
// within four such periods, the move was needless, and no snapshot follows for
// `needless_move_backoff`.
class SpeedComparison {
 public:
  explicit SpeedComparison(const ControllerOptions& options) : options_(options) {}

  // `probe_times` has each live node. Transactions wait for those in `critical_nodes`.
  void compare_nodes(const std::map<NodeId, ProbeTimes>& probe_times,
                     const std::set<NodeId>& critical_nodes, Duration now);

  bool is_slow(NodeId node) const { return slow_start_times_.contains(node); }
  bool is_avoided(NodeId node) const { return avoided_nodes_.contains(node); }

 private:
  void update_slow_nodes(const std::map<NodeId, ProbeTimes>& probe_times, Duration now);
  void take_snapshot(Duration now);

  const ControllerOptions& options_;
  std::map<NodeId, Duration> slow_start_times_;
  std::set<NodeId> avoided_nodes_;
  std::set<NodeId> vacated_nodes_;  // Those that caused the snapshot, until it is confirmed.
  Duration snapshot_time_{};
  Duration min_snapshot_interval_{};
};

}  // namespace cirrus::controller
