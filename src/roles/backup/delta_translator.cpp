#include "roles/backup/delta_translator.h"

namespace cirrus::backup {

StreamLayout describe_streams(const Metadata& metadata) {
  StreamLayout layout;
  for (const auto& [id, team] : metadata.get_teams()) layout.teams.push_back(id);
  for (const auto shard : metadata.get_shards()) {
    if (shard.value.destination == kNoTeam) continue;
    layout.moving_ranges.push_back({shard.get_range(), shard.value.destination});
  }
  return layout;
}

Catalog make_catalog(const Metadata& metadata, Version version) {
  Catalog catalog{.version = version, .default_quota = metadata.get_default_quota()};
  for (const auto& [name, id] : metadata.get_tenant_names()) {
    catalog.tenants.push_back(convert_tenant(*metadata.find_tenant(id)));
  }
  return catalog;
}

DeltaTranslator::DeltaTranslator(const StreamLayout& initial_layout)
    : teams_(initial_layout.teams.begin(), initial_layout.teams.end()) {
  for (const TeamId team : teams_) changes_by_team_.try_emplace(team);
  for (const auto& [range, destination] : initial_layout.moving_ranges) {
    assign_destination(range, destination, 0);
  }
}

Status DeltaTranslator::apply_delta(const MetadataDelta& delta, Version version) {
  for (const MetadataChange& change : delta.changes) {
    if (const auto* put_tenant = std::get_if<PutTenant>(&change)) {
      catalog_changes_.push_back(
          {.version = version, .tenant = convert_tenant(put_tenant->tenant)});
    } else if (const auto* remove_tenant = std::get_if<RemoveTenant>(&change)) {
      catalog_changes_.push_back({.version = version, .removed_tenant = remove_tenant->tenant});
    } else if (const auto* set_quota = std::get_if<SetDefaultQuota>(&change)) {
      catalog_changes_.push_back({.version = version, .default_quota = set_quota->quota});
    } else if (const auto* put_team = std::get_if<PutTeam>(&change)) {
      teams_.insert(put_team->team.id);
      changes_by_team_.try_emplace(put_team->team.id);
    } else if (const auto* remove_team = std::get_if<RemoveTeam>(&change)) {
      teams_.erase(remove_team->team);
    } else if (const auto* assign = std::get_if<AssignShard>(&change)) {
      assign_destination(assign->range, assign->shard.destination, version);
    } else if (std::holds_alternative<Salvage>(change)) {
      return make_error(ErrorCode::history_diverged,
                        "a lossy recovery has replaced rows at version {}", version);
    }
  }
  return {};
}

void DeltaTranslator::assign_destination(const KeyRange& range, TeamId destination,
                                         Version version) {
  for (const auto previous : destinations_.find_intersecting(range.begin, range.end)) {
    if (previous.value == kNoTeam) continue;
    changes_by_team_[previous.value].push_back(
        {version, previous.get_range().intersect(range), false});
  }
  if (destination != kNoTeam) changes_by_team_[destination].push_back({version, range, true});
  destinations_.assign(range, destination);
  destinations_.coalesce(range);
}

std::vector<StreamAssignment> DeltaTranslator::list_assignments() const {
  std::vector<StreamAssignment> assignments;
  assignments.reserve(changes_by_team_.size());
  for (const auto& [team, changes] : changes_by_team_) assignments.push_back({team, changes});
  return assignments;
}

StreamLayout DeltaTranslator::get_layout() const {
  StreamLayout layout{{teams_.begin(), teams_.end()}};
  for (const auto entry : destinations_) {
    if (entry.value != kNoTeam) layout.moving_ranges.push_back({entry.get_range(), entry.value});
  }
  return layout;
}

}  // namespace cirrus::backup
