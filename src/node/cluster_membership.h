#pragma once

#include <functional>

#include "node/elector.h"
#include "node/node.h"
#include "node/node_identity.h"
#include "node/revocation_list.h"
#include "protocol/fork_messages.h"
#include "roles/coordinator/coordinator.h"

namespace cirrus::node {

// Keeps the node's records of its cluster current: the instance, the newest published state and
// the revoked credentials in its identity, and the coordinators in its cluster file.
class ClusterMembership {
 public:
  // `is_view_current` returns whether the current term of the controller has sent the node's view.
  ClusterMembership(RoleContext context, const NodeOptions& options, NodeIdentity identity,
                    Elector& elector, Coordinator& coordinator, RevocationList& revocations,
                    std::function<bool()> is_view_current);

  const NodeIdentity& get_identity() const { return identity_; }

  // Returns once the disk durably belongs to a cluster instance.
  Task<> wait_until_joined();

  // Returns when the coordinators turn out to be those of another cluster.
  Task<Error> follow_coordinators();

  // Has the elector ask the coordinators of `state`, unless it has found a majority's nominee.
  void add_coordinator_contacts(const ClusterState& state);

  // Returns what the disk has, which may trail get_identity().
  const std::optional<HistoryEvidence>& get_stored_evidence() const { return stored_evidence_; }
  Task<Result<rpc::Empty>> handle_store_evidence(StoreHistoryEvidenceRequest request);

 private:
  void adopt_restore_id(const Membership& membership);
  Task<> join_instance(uint64_t instance_id);
  Status check_cluster() const;
  void update_cluster_file(const Membership& membership);
  void record_incarnation(const Lineage& lineage, bool is_command_new);
  void report_missing_controller();
  Task<> search_for_coordinators();
  Task<> add_stored_contacts();
  Task<> search_later_epochs();
  Task<> watch_views();
  Task<> watch_revocations();
  Task<> record_views();
  void apply_view(const ClusterView& view);
  Task<> store(NodeIdentity identity);

  RoleContext context_;
  const NodeOptions& options_;
  NodeIdentity identity_;
  std::optional<HistoryEvidence> stored_evidence_ = identity_.history_evidence;
  bool has_applied_view_ = false;  // Since the start of this process.
  Elector& elector_;
  Coordinator& coordinator_;
  RevocationList& revocations_;
  std::function<bool()> is_view_current_;
  ClusterFile cluster_file_;
  Instant last_report_time_;
  Condition joined_;
  Condition records_outdated_;
  Condition records_stored_;
  TaskGroup tasks_;
};

}  // namespace cirrus::node
