#pragma once

#include <map>
#include <optional>
#include <set>

#include "protocol/fork_messages.h"
#include "roles/controller/controller_context.h"
#include "roles/controller/view_publisher.h"
#include "rpc/service.h"

namespace cirrus::controller {

// Applies compare_with_history() to the nodes, and chooses no history itself.
//
//   Relation of a node to the register   Effect
//   same, may_move                       it is registered, and gets views
//   peer_is_outdated                     it is registered, gets no view, and stops the cluster
//   must_wait, must_fence, unrelated     it is not registered
class HistoryGuard {
 public:
  HistoryGuard(const ControllerContext& context, const ViewPublisher& publisher);

  void add_handlers(rpc::Service& service);

  // Fails with history_diverged if the published view excludes the node for good, and with
  // unavailable if only the claimed value excludes it. A refused node still counts as evidence of a
  // fork.
  Status admit_node(const NodeReport& report);

  // Whether the last report of `node` was refused for versions that the claimed incarnation, which
  // is not pending, has abandoned. That disk has never followed it, and has none of its commits.
  bool has_abandoned_history(NodeId node) const;

  // Requires: a published view.
  bool may_take_view(const NodeReport& report) const;

  // Removes the nodes that fail admit_node(). They have registered before the last claim.
  void reconcile_nodes();

  // Returns the report of a node that has seen a published state which the register lacks, or null.
  const NodeReport* find_later_node() const;

  // Has each registered node store the later history, if there is one, and `witnessed_point`,
  // unless it has a later point. The wait for an operator then outlasts the node that has caused
  // it.
  Task<> store_evidence(HistoryPoint witnessed_point = {});

  // Whether `later_node` proves that two histories have served. Otherwise the
  // register may only be outdated, and a write would give it the newest stamp.
  bool has_history_forked(const NodeReport& later_node) const;

  // Whether a coordinator has stored a later claimant's value, such as that of a forced change.
  bool is_claim_superseded() const;

  // Fails if find_later_node() has a result, if the register or a node records an earlier one, or
  // if every majority of the coordinators has a node of a forked history.
  Status check_register() const;

 private:
  struct Refusal {
    HistoryPosition position;
    // The register's last one. The controller of a later generation may have admitted the node.
    GenerationId generation = 0;
  };

  Status check_node(const NodeReport& report) const;
  Status check_coordinators() const;
  std::optional<LaterHistory> find_later_history() const;
  Task<> store_evidence_before_claim();
  Task<> monitor_nodes();
  Task<> inform_superseded_coordinators();
  Task<bool> inform_coordinator(NodeInfo node, RegisterValue value);
  // Otherwise the history whose nodes never register with this controller would serve on.
  Task<> report_forks();
  Task<> look_for_restored_coordinators();
  // Makes the controller of the node at `address` examine this node.
  Task<> report_fork(Address address);
  Task<Result<rpc::Empty>> handle_report_fork(ReportForkRequest request);
  Task<Result<DescribeNodeReply>> describe_node(Address address);
  Task<> examine_node(Address address);
  bool has_later_epoch(const NodeReport& report) const;
  bool is_later_node(const NodeReport& report) const;

  ControllerContext context_;
  const ViewPublisher& publisher_;
  IncarnationId incarnation_id_ = 0;  // Of the register, at the last reconcile_nodes().
  // Of the last later node that was examined or refused. It need not have registered.
  std::optional<NodeReport> examined_node_;
  std::map<NodeId, HistoryPosition> refused_coordinators_;
  // Of the refused nodes that have opened their copies, and know no later epoch.
  std::map<NodeId, Refusal> refusals_;
  // They are informed even if they have been replaced since, because they may run another history.
  std::set<NodeInfo> unregistered_members_;
  TaskGroup tasks_;
};

}  // namespace cirrus::controller
