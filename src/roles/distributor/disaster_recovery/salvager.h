#pragma once

#include "cluster/disaster_recovery/salvage_losses.h"
#include "roles/distributor/metadata_editor.h"
#include "roles/distributor/node_census.h"
#include "rpc/service.h"

namespace cirrus::distributor {

// Surveys the storage nodes after a forced recovery, and commits the salvage.
class Salvager {
 public:
  // `timeout` bounds the wait for nodes that are absent, or whose copies are still changing. It
  // accepts no loss.
  Salvager(RoleContext context, MetadataEditor& editor, const NodeCensus& census, Duration timeout);

  void add_handlers(rpc::Service& service);

  // Call it repeatedly while a salvage is pending.
  Task<> run_step();

 private:
  const ClusterState& get_state() const { return context_.views.get()->state; }

  Task<Result<SalvageStatus>> handle_get_status(SalvageStatusRequest request);
  Task<> survey_copies();
  Task<Status> fetch_former_tenants();
  std::string describe_changing_copies() const;
  bool has_changing_copy_beyond_logs() const;
  bool is_member_awaited(const Metadata& metadata) const;
  void report_losses(const SalvageSources& sources, LossesByTeam losses,
                     const std::set<TeamId>& deferred_teams);
  void log_accepted_losses(const LossesByTeam& losses, const std::set<TeamId>& deferred_teams);
  Changes report_wait(std::string waiting_for);
  Changes plan_changes(const Metadata& metadata);

  RoleContext context_;
  MetadataEditor& editor_;
  const NodeCensus& census_;
  Duration timeout_;
  Instant deadline_;
  Instant close_deadline_;  // Of the wait for changing copies. Stranding copies extends it.
  CopySurvey survey_;
  std::set<NodeId> nodes_to_strand_;
  // Of the newest metadata that any node has discarded, and its position.
  TenantsById former_tenants_;
  Version former_metadata_position_ = 0;
  SalvageStatus status_;
};

}  // namespace cirrus::distributor
