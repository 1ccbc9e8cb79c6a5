#pragma once

#include <map>

#include "roles/controller/controller_context.h"
#include "roles/controller/view_publisher.h"

namespace cirrus::controller {

// Keeps other histories of the cluster from running beside the register's: it removes the nodes of
// an abandoned one from the registry, and informs the coordinators of a superseded one.
class HistoryGuard {
 public:
  HistoryGuard(const ControllerContext& context, const ViewPublisher& publisher);

  // Fails if the node's history has forked from the register's, and has a higher generation id. The
  // error is history_diverged once this controller has published a view, and unavailable before.
  // A node whose history extends the register's passes, so that it stops the recovery, unless a
  // forced change has rejected that history.
  Task<Status> check_node(NodeReport report);

  // Whether check_node() has failed for the process of `report`.
  bool is_refused(const NodeReport& report) const;

 private:
  bool has_higher_generation(const NodeReport& report) const;
  Task<> remove_abandoned_nodes();
  Task<> inform_superseded_coordinators();

  ControllerContext context_;
  const ViewPublisher& publisher_;
  std::map<NodeId, BootId> refused_processes_;
  TaskGroup tasks_;
};

}  // namespace cirrus::controller
