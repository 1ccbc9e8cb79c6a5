#include "roles/distributor/salvage_losses.h"

#include <algorithm>

#include "base/checksum.h"

namespace cirrus::distributor {
namespace {

// Neither a split of a shard nor another copy of the same version changes the id.
LossId compute_loss_id(TeamId team, const TeamLoss& loss) {
  RangeMap<std::optional<RowVersion>> versions(kAbsoluteKeyEnd);
  for (const auto& [range, source] : loss.ranges) versions.assign(range, source.version);
  versions.coalesce({"", Bytes(kAbsoluteKeyEnd)});
  std::string text = std::to_string(team);
  for (const auto entry : versions) {
    if (!entry.value.has_value()) continue;
    text += fmt::format(" {} {} {} {}", entry.begin, entry.end, entry.value->shared_version,
                        entry.value->own_version);
  }
  return static_cast<LossId>(compute_checksum(text));
}

void collect_tenant_names(const TenantsById& tenants, const KeyRange& range,
                          std::set<Bytes>& names) {
  Bytes prefix = range.begin;
  prefix.resize(kTenantPrefixBytes);
  for (auto entry = tenants.lower_bound(get_tenant_of_key(prefix)); entry != tenants.end();
       ++entry) {
    const KeyRange tenant_range = get_tenant_range(entry->first);
    if (tenant_range.begin >= range.end) return;
    if (!tenant_range.intersect(range).is_empty()) names.insert(entry->second.name);
  }
}

// A member whose disk has been wiped runs as another node at the same address.
bool is_team_down(const SalvageSources& sources, TeamId id) {
  const Team* team = sources.get_metadata().find_team(id);
  if (team == nullptr || !sources.find_nodes_of_teams({id}).empty()) return false;
  return std::ranges::none_of(team->members, [&](const TeamMember& member) {
    return std::ranges::any_of(sources.get_survey(), [&](const auto& entry) {
      return entry.second.holder.node.address == member.node.address;
    });
  });
}

}  // namespace

LossesByTeam find_losses(const SalvageSources& sources) {
  const RangeMap<RangeSource> best_sources = sources.find_sources(true);
  const bool is_unproven = sources.is_newest_version_unproven();
  LossesByTeam losses;
  for (const auto shard : sources.get_metadata().get_shards()) {
    // A new cluster has no rows before its first team.
    if (shard.value.owner == kNoTeam && sources.are_logs_current()) continue;
    for (const auto source : best_sources.find_intersecting(shard.begin, shard.end)) {
      if (sources.is_newest(source.value.version) && !is_unproven) continue;
      losses[shard.value.owner].ranges.emplace_back(source.get_range().intersect(shard.get_range()),
                                                    source.value);
    }
  }
  for (auto& [team, loss] : losses) loss.id = compute_loss_id(team, loss);
  return losses;
}

std::set<TeamId> find_deferred_teams(const SalvageSources& sources, const LossesByTeam& losses,
                                     const std::vector<LossId>& accepted_losses) {
  std::set<TeamId> teams;
  for (const auto& [team, loss] : losses) {
    if (std::ranges::count(accepted_losses, loss.id) == 0) teams.insert(team);
  }
  for (const auto& [node, copy] : sources.get_survey()) {
    const TeamId team = copy.description.team;
    if (copy.description.state == CopyDescription::State::changing && losses.contains(team))
      teams.insert(team);
  }
  const RangeMap<RangeSource> best_sources = sources.find_sources(true);
  for (size_t previous_count = 0; previous_count != teams.size();) {
    previous_count = teams.size();
    const std::set<NodeId> nodes = sources.find_nodes_of_teams(teams);
    for (const auto source : best_sources) {
      if (!nodes.contains(source.value.node)) continue;
      for (const auto shard :
           sources.get_metadata().get_shards().find_intersecting(source.begin, source.end)) {
        teams.insert(shard.value.owner);
      }
    }
  }
  return teams;
}

LossReport describe_loss(const SalvageSources& sources, TeamId team, const TeamLoss& loss,
                         const TenantsById& tenants) {
  std::map<RangeSource, std::set<Bytes>> names_by_source;
  for (const auto& [range, source] : loss.ranges) {
    collect_tenant_names(tenants, range, names_by_source[source]);
  }
  LossReport report{.id = loss.id, .team = team, .is_team_down = is_team_down(sources, team)};
  for (const auto& [source, names] : names_by_source) {
    LostRows& rows = report.parts.emplace_back(LostRows{.tenants = {names.begin(), names.end()}});
    if (source.node == 0) continue;
    rows.best_copy = sources.get_survey().at(source.node).holder.node.address;
    if (source.version.is_exact && !sources.is_newest(source.version)) {
      rows.missing_version_count = sources.count_missing_versions(source.version.shared_version);
    }
  }
  return report;
}

}  // namespace cirrus::distributor
