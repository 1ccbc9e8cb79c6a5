#pragma once

#include <map>
#include <set>

#include "roles/backup/task_messages.h"

namespace cirrus::backup {

StreamLayout describe_streams(const Metadata& metadata);
Catalog make_catalog(const Metadata& metadata, Version version);

// Derives from the metadata deltas of one manifest which streams it needs, which of their mutations
// are duplicates, and how the tenants change.
//
// Invariant: each mutation is taken from exactly one stream, that of its owner at its version. The
// streams include those of the teams that the deltas create or remove.
class DeltaTranslator {
 public:
  explicit DeltaTranslator(const StreamLayout& initial_layout);

  // Fails with history_diverged if the delta changes rows without a commit.
  Status apply_delta(const MetadataDelta& delta, Version version);

  std::vector<StreamAssignment> list_assignments() const;
  StreamLayout get_layout() const;
  const std::vector<CatalogChange>& get_catalog_changes() const { return catalog_changes_; }

 private:
  void assign_destination(const KeyRange& range, TeamId destination, Version version);

  std::set<TeamId> teams_;
  RangeMap<TeamId> destinations_{kAbsoluteKeyEnd, kNoTeam};
  std::map<TeamId, std::vector<DuplicationChange>> changes_by_team_;
  std::vector<CatalogChange> catalog_changes_;
};

}  // namespace cirrus::backup
