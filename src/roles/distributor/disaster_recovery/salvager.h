#pragma once

#include "cluster/disaster_recovery/moved_rows.h"
#include "cluster/disaster_recovery/salvage_losses.h"
#include "roles/distributor/metadata_editor.h"
#include "roles/distributor/node_health_table.h"
#include "rpc/service.h"

namespace cirrus::distributor {

// Applies the accepted plan of `cirruskv recover` to the metadata, once the storage copies have
// read the logs. It lists no loss and accepts none.
//
// Invariant: it closes no copy and commits no delta that causes a loss outside the plan.
class Salvager {
 public:
  // With current logs, a team whose copies differ from the plan for `timeout` stays unchanged.
  Salvager(RoleContext context, MetadataEditor& editor, const NodeHealthTable& health_table,
           Duration timeout);

  void add_handlers(rpc::Service& service);

  // Call it repeatedly while a salvage is pending.
  Task<> run_step(std::vector<NodeStatus> nodes);

 private:
  const ClusterState& get_state() const { return context_.views.get()->state; }

  Result<PlanProgress> handle_get_progress(const PlanProgressRequest& request);
  Task<Status> collect_inventory(std::vector<Address> running_nodes);
  std::string describe_changing_copies() const;
  bool has_changing_copy_beyond_logs() const;
  Status check_vanished_copies();
  void log_accepted_losses(const LossesByTeam& losses, const std::set<TeamId>& blocked_teams);
  std::string request_continuations(const RowContinuations& continuations,
                                    const std::set<NodeId>& deferred_nodes);
  Changes report_wait(std::string waiting_for);
  Changes plan_changes(const Metadata& metadata);

  RoleContext context_;
  MetadataEditor& editor_;
  const NodeHealthTable& health_table_;
  Duration timeout_;
  Instant deadline_;
  Instant close_deadline_;  // Of the wait for changing copies. Stranding copies extends it.
  CopyInventory inventory_;
  // When each node has last described a copy with commits that the logs lack.
  std::map<Address, Instant> later_copy_times_;
  std::set<NodeId> nodes_to_strand_;
  KnownTenants known_tenants_;  // Those whose creation the metadata lacks.
  KnownTenants lost_tenants_;   // Of the newest metadata that the logs lack.
  StreamScans stream_scans_;
  PlanProgress progress_{"the inventories of the storage nodes"};
};

}  // namespace cirrus::distributor
