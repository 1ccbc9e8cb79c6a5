#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>

#include "roles/controller/controller.h"

namespace cirrus::controller {

struct NodeSpeed {
  ProbeTimes times;
  std::string_view host;
  NodeCapabilities capabilities;
  bool is_critical = false;  // Transactions wait for one of its roles.
};

using NodeSpeeds = std::map<NodeId, NodeSpeed>;

// Finds the nodes that are much slower than the median node, and decides when roles leave them.
//
// Placement sees a snapshot of the slow nodes, so each snapshot causes at most one recovery. One is
// taken when a node with a role has been slow for `slow_machine_period`, and an idle machine can
// replace it. If that node is fast again within four such periods, the move was needless, and no
// snapshot follows for `needless_move_backoff`.
class SpeedComparison {
 public:
  explicit SpeedComparison(const ControllerOptions& options) : options_(options) {}

  // `nodes` has each live node.
  void compare_nodes(const NodeSpeeds& nodes, Duration now);

  bool is_slow(NodeId node) const { return slow_start_times_.contains(node); }
  bool is_avoided(NodeId node) const { return avoided_nodes_.contains(node); }
  Duration get_snapshot_time() const { return snapshot_time_; }

  // Lists `times` beside those of the median node.
  std::string describe_times(const ProbeTimes& times) const;

 private:
  void update_slow_nodes(const NodeSpeeds& nodes, Duration now);
  std::set<NodeId> select_nodes_to_vacate(const NodeSpeeds& nodes, Duration now) const;
  void take_snapshot(const NodeSpeeds& nodes, Duration now);

  const ControllerOptions& options_;
  ProbeTimes median_times_;
  std::map<NodeId, Duration> slow_start_times_;
  std::set<NodeId> avoided_nodes_;
  std::set<NodeId> vacated_nodes_;  // Those that caused the snapshot, until it is confirmed.
  Duration snapshot_time_{};
  Duration min_snapshot_interval_{};
};

}  // namespace cirrus::controller
