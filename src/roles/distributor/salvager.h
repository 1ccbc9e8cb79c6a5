#pragma once

#include "roles/distributor/node_census.h"
#include "roles/distributor/salvage_planner.h"

namespace cirrus::distributor {

// Surveys the storage nodes after a forced recovery, and commits the salvage.
class Salvager {
 public:
  // `timeout` bounds the wait for nodes that are absent, or whose copies are still changing.
  Salvager(RoleContext context, MetadataEditor& editor, const NodeCensus& census, Duration timeout);

  // Call it repeatedly while a salvage is pending.
  Task<> run_step();

 private:
  Task<> survey_copies();
  bool has_changing_copy() const;
  bool is_member_awaited(const Metadata& metadata) const;
  Changes plan_changes(const Metadata& metadata);

  RoleContext context_;
  MetadataEditor& editor_;
  const NodeCensus& census_;
  Duration timeout_;
  Instant deadline_;
  CopySurvey survey_;
  std::set<NodeId> nodes_to_strand_;
};

}  // namespace cirrus::distributor
