#pragma once

#include <map>
#include <optional>

#include "roles/controller/controller_context.h"
#include "roles/controller/disaster_recovery/history_conflict.h"
#include "roles/controller/view_publisher.h"

namespace cirrus::controller {

// Keeps other histories of the cluster from running beside the register's: it removes the nodes of
// an abandoned one from the registry, and informs the coordinators of a superseded one.
class HistoryGuard {
 public:
  HistoryGuard(const ControllerContext& context, const ViewPublisher& publisher,
               HistoryConflictMonitor& conflicts);

  // Fails if the node has an equal or higher generation id and a history that has forked from the
  // register's, or a later epoch without a higher generation id. The error is history_diverged once
  // this controller has published a view and is not superseded, and unavailable otherwise. A node
  // whose history extends the register's passes, so that it stops the recovery, unless a forced
  // change has rejected that history.
  Task<Status> check_node(NodeReport report);

  // Whether check_node() has failed for the process of `report`.
  bool is_refused(const NodeReport& report) const;

  // Whether the node would take the published view, although that lacks the node's last branch.
  bool would_lose_branch(const NodeReport& report) const;

  // Fails with unavailable if would_lose_branch(), and that branch may be the current one.
  Task<Status> check_branch(NodeReport report);

  // The nodes for which check_branch() has recently failed.
  std::vector<Address> list_conflicting_nodes() const;

  // The nodes that check_node() has recently refused for their history, but not yet finally.
  std::vector<Address> list_waiting_nodes() const;

 private:
  bool has_unknown_generation(const NodeReport& report) const;
  bool has_only_later_epoch(const NodeReport& report) const;
  Task<bool> has_epoch_ended(Address node);
  Task<> follow_epoch();
  Task<bool> inform_coordinator(NodeInfo node, RegisterValue value);
  Task<> remove_abandoned_nodes();
  Task<> inform_superseded_coordinators();

  ControllerContext context_;
  const ViewPublisher& publisher_;
  HistoryConflictMonitor& conflicts_;
  std::map<Address, Instant> branch_refusal_times_;
  std::map<Address, Instant> history_refusal_times_;
  std::map<NodeId, BootId> refused_processes_;
  std::optional<uint64_t> epoch_;  // Of the last claimed value.
  TaskGroup tasks_;
};

}  // namespace cirrus::controller
