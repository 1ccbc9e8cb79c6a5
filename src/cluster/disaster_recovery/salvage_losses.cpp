#include "cluster/disaster_recovery/salvage_losses.h"

#include <algorithm>
#include <limits>

#include "base/checksum.h"
#include "cluster/disaster_recovery/salvage_former_copies.h"

namespace cirrus {
namespace {

bool is_unscanned_member(const SalvageSources& sources, NodeId node, TeamId team_id) {
  const CopyDescription& copy = sources.get_inventory().at(node).description;
  if (!copy.is_scan_pending) return false;
  const Team* team = sources.get_metadata().find_team_of_node(node);
  return team_id == kNoTeam || team_id == copy.team || (team != nullptr && team->id == team_id);
}

// Neither a split of a shard nor another copy of the same version changes the id. Nor does the last
// version of current logs, because the recovery that records the acceptance has a later one. The
// loss can then grow only if the team resumes, after which it has another last writable generation
// or another `suspension_id`.
LossId compute_loss_id(const SalvageSources& sources, TeamId team, const TeamLoss& loss) {
  RangeMap<std::optional<RowVersion>> versions(kAbsoluteKeyEnd);
  for (const auto& [range, source] : loss.ranges) versions.assign(range, source.version);
  versions.coalesce({"", Bytes(kAbsoluteKeyEnd)});
  std::string text = std::to_string(team);
  if (sources.is_log_group_outdated()) text += fmt::format(" {}", sources.get_newest_version());
  const LastWritableGeneration writable = sources.find_last_writable_generation(team);
  if (sources.are_logs_current() && writable.generation != 0) {
    text += fmt::format(" in {}", writable.generation);
    if (writable.suspension_id != 0) text += fmt::format(" until {}", writable.suspension_id);
  }
  for (const auto entry : versions) {
    if (!entry.value.has_value()) continue;
    text += fmt::format(" {} {} {} {}", entry.begin, entry.end, entry.value->shared_version,
                        entry.value->own_version);
  }
  // The scan may find rows, which the operator must see before any acceptance.
  for (const auto& [node, copy] : sources.get_inventory()) {
    if (is_unscanned_member(sources, node, team))
      text += fmt::format(" before the scan of {}", node);
  }
  return static_cast<LossId>(compute_checksum(text));
}

// The tenant ids whose keys intersect a lost range, and the list that receives their names.
struct LostTenantSpan {
  TenantId first_id = 0;
  TenantId last_id = 0;
  std::vector<Bytes>* names = nullptr;
};

TenantId get_tenant_of_boundary(Bytes key) {
  key.resize(kTenantPrefixBytes);
  return get_tenant_of_key(key);
}

// Requires: `range` ends after the first key of tenant id 0, or `last_id` would underflow.
LostTenantSpan make_tenant_span(const KeyRange& range, std::vector<Bytes>& names) {
  LostTenantSpan span{get_tenant_of_boundary(range.begin), get_tenant_of_boundary(range.end),
                      &names};
  if (get_tenant_range(span.first_id).end <= range.begin) ++span.first_id;
  if (make_absolute_key(span.last_id, {}) >= range.end) --span.last_id;
  return span;
}

// Requires: `spans` are in key order.
void add_tenant_name(const std::vector<LostTenantSpan>& spans, TenantId id, const Bytes& name) {
  for (auto span = std::ranges::lower_bound(spans, id, {}, &LostTenantSpan::last_id);
       span != spans.end() && span->first_id <= id; ++span) {
    span->names->push_back(name);
  }
}

// A member whose disk has been wiped runs as another node at the same address.
bool is_team_down(const SalvageSources& sources, TeamId id) {
  const Team* team = sources.get_metadata().find_team(id);
  if (team == nullptr || !sources.find_nodes_of_teams({id}).empty()) return false;
  return std::ranges::none_of(team->members, [&](const TeamMember& member) {
    return std::ranges::any_of(sources.get_inventory(), [&](const auto& entry) {
      return entry.second.holder.node.address == member.node.address;
    });
  });
}

// No salvage takes a part of an outcome bucket.
bool is_within_outcome_bucket(const KeyRange& range) {
  const TenantId tenant = get_tenant_of_boundary(range.begin);
  return is_outcome_bucket(tenant) && get_tenant_of_boundary(range.end) == tenant;
}

// Whether a former copy on the node of `copy` would reduce `loss`.
bool has_better_former_copy(const SalvageSources& sources, const InventoriedCopy& copy,
                            const TeamLoss& loss) {
  if (copy.former_copies.empty()) return false;
  // No copy is better for the ranges outside `loss`.
  RangeMap<RangeSource> best_sources(kAbsoluteKeyEnd);
  best_sources.assign({"", Bytes(kAbsoluteKeyEnd)},
                      {{std::numeric_limits<Version>::max(), true}, copy.holder.node.id});
  for (const auto& [range, source] : loss.ranges) best_sources.assign(range, source);
  return std::ranges::any_of(copy.former_copies, [&](const FormerCopy& former) {
    return std::ranges::any_of(compare_former_ranges(sources, best_sources, former.description),
                               [](const HeldRange& part) {
                                 return part.is_complete && !is_within_outcome_bucket(part.range);
                               });
  });
}

// Whether `source` is the copy from which a lossy recovery has created the team, and the team has
// been suspended ever since. The copy then lacks none of the team's commits.
bool is_unchanged_bootstrap_copy(const SalvageSources& sources, TeamId team_id,
                                 const RangeSource& source) {
  const Team* team = sources.get_metadata().find_team(team_id);
  if (source.node == 0 || team == nullptr || !sources.are_logs_current()) return false;
  const CopyDescription& copy = sources.get_inventory().at(source.node).description;
  return team->find_member(source.node) != nullptr && !team->seed_copy_id.has_value() &&
         team->seed_version == copy.point.version &&
         source.version == sources.get_row_version(copy) && sources.was_never_writable(*team);
}

LostRows describe_rows(const SalvageSources& sources, const RangeSource& source,
                       std::vector<Bytes> names) {
  if (!std::ranges::is_sorted(names)) std::ranges::sort(names);
  names.erase(std::ranges::unique(names).begin(), names.end());
  LostRows rows{.tenants = std::move(names)};
  if (source.node == 0) return rows;
  const InventoriedCopy& copy = sources.get_inventory().at(source.node);
  rows.best_copy = copy.holder.node.address;
  if (source.version.is_exact && !sources.is_newest(source.version) &&
      !sources.may_be_abandoned(copy.description)) {
    rows.missing_version_count = sources.count_missing_versions(source.version.shared_version);
  }
  return rows;
}

// Selects the ranges that a copy provably holds at the newest version if `selects_newest`, and
// otherwise all others.
LossesByTeam select_ranges(const SalvageSources& sources, bool selects_newest) {
  const RangeMap<RangeSource> best_sources = sources.find_sources(true);
  const bool is_unproven = sources.is_newest_version_unproven();
  LossesByTeam losses;
  for (const auto shard : sources.get_metadata().get_shards()) {
    // A new cluster has no rows before its first team.
    if (shard.value.owner == kNoTeam && sources.are_logs_current()) continue;
    for (const auto source : best_sources.find_intersecting(shard.begin, shard.end)) {
      const bool is_newest = sources.is_newest(source.value.version) && !is_unproven;
      if (is_newest != selects_newest) continue;
      losses[shard.value.owner].ranges.emplace_back(source.get_range().intersect(shard.get_range()),
                                                    source.value);
    }
  }
  for (auto& [team, loss] : losses) loss.id = compute_loss_id(sources, team, loss);
  return losses;
}

}  // namespace

LossesByTeam find_losses(const SalvageSources& sources) { return select_ranges(sources, false); }

LossesByTeam find_newest_ranges(const SalvageSources& sources) {
  return select_ranges(sources, true);
}

std::set<TeamId> find_blocked_teams(const SalvageSources& sources, const LossesByTeam& losses,
                                    const std::vector<LossId>& accepted_losses) {
  std::set<TeamId> teams;
  for (const auto& [team, loss] : losses) {
    if (std::ranges::count(accepted_losses, loss.id) == 0) teams.insert(team);
  }
  for (const auto& [node, copy] : sources.get_inventory()) {
    const TeamId team = copy.description.team;
    if (copy.description.state == CopyDescription::State::changing && losses.contains(team))
      teams.insert(team);
    if (copy.former_copies.empty() && !copy.description.is_scan_pending) continue;
    for (const auto& [owner, loss] : losses) {
      if (has_better_former_copy(sources, copy, loss) || is_unscanned_member(sources, node, owner))
        teams.insert(owner);
    }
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

std::vector<LossReport> describe_losses(const SalvageSources& sources, const LossesByTeam& losses,
                                        const TenantsById& former_tenants) {
  std::map<TeamId, std::map<RangeSource, std::vector<Bytes>>> names_by_source;
  std::vector<LostTenantSpan> spans;
  for (const auto& [team, loss] : losses) {
    for (const auto& [range, source] : loss.ranges) {
      std::vector<Bytes>& names = names_by_source[team][source];
      if (range.end > get_tenant_range(0).begin) spans.push_back(make_tenant_span(range, names));
    }
  }
  std::ranges::sort(
      spans, {}, [](const LostTenantSpan& span) { return std::pair(span.last_id, span.first_id); });
  const Metadata& metadata = sources.get_metadata();
  for (const auto& [name, id] : metadata.get_tenant_names()) add_tenant_name(spans, id, name);
  const std::vector<TenantId> added_ids = select_tenants(sources, {}).added_ids;
  std::set<Bytes> added_names;
  for (const TenantId id : added_ids) {
    const auto former = former_tenants.find(id);
    const bool keeps_name = former != former_tenants.end();
    const Bytes name = keeps_name ? former->second.name : make_recovered_name(id);
    if (!keeps_name) added_names.insert(name);
    add_tenant_name(spans, id, name);
  }
  std::set<Bytes> removed_names;
  for (const auto& [id, tenant] : former_tenants) {
    const uint64_t number = get_tenant_number(id);
    const bool is_created_in_logs = metadata.is_reset()
                                        ? metadata.find_tenant(id) != nullptr
                                        : number < metadata.get_next_tenant_number();
    if (is_created_in_logs || std::ranges::binary_search(added_ids, number, {}, get_tenant_number))
      continue;
    add_tenant_name(spans, id, *removed_names.insert(tenant.name).first);
  }

  std::vector<LossReport> reports;
  for (const auto& [team, loss] : losses) {
    reports.push_back({.id = loss.id, .team = team, .is_team_down = is_team_down(sources, team)});
    for (const auto& [node, copy] : sources.get_inventory()) {
      if (copy.description.team == team &&
          copy.description.state == CopyDescription::State::changing) {
        reports.back().waiting_copies.push_back(copy.holder.node.address);
      }
      if (has_better_former_copy(sources, copy, loss)) {
        reports.back().unused_former_copies.push_back(copy.holder.node.address);
      }
      if (is_unscanned_member(sources, node, team)) {
        reports.back().unscanned_copies.push_back(copy.holder.node.address);
      }
      if (copy.description.lacks_conversion_space) {
        reports.back().copies_without_space.push_back(copy.holder.node.address);
      }
    }
    std::set<Bytes> added_tenants;
    std::set<Bytes> removed_tenants;
    for (auto& [source, names] : names_by_source[team]) {
      if (is_unchanged_bootstrap_copy(sources, team, source)) {
        // A loss of ranges needs one part, which then affects no tenant.
        if (names_by_source[team].size() > 1) continue;
        names.clear();
      }
      for (const Bytes& name : names) {
        if (added_names.contains(name)) added_tenants.insert(name);
        if (removed_names.contains(name)) removed_tenants.insert(name);
      }
      reports.back().parts.push_back(describe_rows(sources, source, std::move(names)));
    }
    reports.back().added_tenants.assign(added_tenants.begin(), added_tenants.end());
    reports.back().removed_tenants.assign(removed_tenants.begin(), removed_tenants.end());
  }
  return reports;
}

LossReport describe_loss_after(Version kept_version, Version committed_version) {
  const std::string text =
      fmt::format("after {} through {}", kept_version, std::max(kept_version, committed_version));
  LossReport report{.id = static_cast<LossId>(compute_checksum(text)),
                    .last_kept_version = kept_version};
  if (committed_version > kept_version) report.last_committed_version = committed_version;
  return report;
}

}  // namespace cirrus
