#include "roles/distributor/salvage_planner.h"

#include <algorithm>

namespace cirrus::distributor {
namespace {

using enum CopyDescription::State;

// The newest stranded copy of a range; `node` is 0 if there is none.
struct Source {
  NodeId node = 0;
  Version version = 0;
};

// No transaction commits between a forced recovery and its salvage.
Version get_data_version(const CopyDescription& copy, const History& history) {
  if (!history.contains(copy.point, copy.team)) return copy.point.version;
  return std::min(copy.point.version, history.forced_timeline.get_fork_version(copy.team));
}

// An interrupted fetch may end inside an outcome bucket, where no shard may end.
KeyRange round_to_shard(KeyRange range) {
  if (is_outcome_bucket(get_tenant_of_key(range.end))) {
    range.end = std::max(range.begin, range.end.substr(0, kTenantPrefixBytes));
  }
  return range;
}

// Dropped rows are the last resort, because a seed also drops rows that are outdated.
RangeMap<Source> find_sources(const History& history, const CopySurvey& survey) {
  std::set<std::tuple<Version, Version, NodeId, KeyRange>> candidates;
  for (const auto& [node, copy] : survey) {
    if (copy.description.state != stranded) continue;
    const Version version = get_data_version(copy.description, history);
    for (const HeldRange& held : copy.description.ranges) {
      if (!held.is_complete) continue;
      candidates.emplace(held.dropped_version == 0 ? version : 0, held.dropped_version, node,
                         round_to_shard(held.range));
    }
  }
  RangeMap<Source> sources(kAbsoluteKeyEnd);
  for (const auto& [version, dropped_version, node, range] : candidates) {
    sources.assign(range, {node, version});
  }
  return sources;
}

// Whether the copy owns and fetches exactly what the metadata assigns to its team.
bool has_assigned_ranges(const Metadata& metadata, const CopyDescription& copy) {
  RangeMap<Shard> shards(kAbsoluteKeyEnd);
  for (const HeldRange& held : copy.ranges) {
    if (held.dropped_version != 0) continue;
    shards.assign(held.range, held.is_owned ? Shard{copy.team} : Shard{kNoTeam, copy.team});
  }
  for (const auto held : shards) {
    for (const auto assigned : metadata.get_shards().find_intersecting(held.begin, held.end)) {
      for (const auto field : {&Shard::owner, &Shard::destination}) {
        if ((held.value.*field == copy.team) != (assigned.value.*field == copy.team)) return false;
      }
    }
  }
  return true;
}

template <typename Value>
bool has_value_in_range(const RangeMap<Value>& map, const KeyRange& range, auto predicate) {
  for (const auto entry : map.find_intersecting(range.begin, range.end)) {
    if (predicate(entry.value)) return true;
  }
  return false;
}

class SalvagePlanner {
 public:
  SalvagePlanner(const Metadata& metadata, const CopySurvey& survey, TeamId next_team_id)
      : metadata_(metadata),
        survey_(survey),
        next_team_id_(next_team_id),
        abandoned_teams_(find_teams_to_abandon(metadata, survey)) {}

  SalvagePlan plan(const History& history) {
    restore_tenants();
    const RangeMap<Source> sources = find_sources(history, survey_);
    for (const auto shard : metadata_.get_shards()) {
      if (abandoned_teams_.contains(shard.value.owner)) {
        reassign_shard(shard.get_range(), shard.value, sources);
      } else if (abandoned_teams_.contains(shard.value.destination)) {
        salvage_.shards.push_back({shard.get_range(), {shard.value.owner}});
      }
    }
    const TeamId lost_range_owner =
        plan_.lost_ranges.empty() ? kNoTeam : choose_team_for_lost_ranges();
    remove_seeds_from_teams();
    for (const auto& [node, team] : seeded_teams_) add_seed_controls(node, team);
    salvage_.abandoned_teams.assign(abandoned_teams_.begin(), abandoned_teams_.end());
    create_lost_ranges(lost_range_owner);
    plan_.changes.emplace_back(std::move(salvage_));
    return std::move(plan_);
  }

 private:
  using enum TeamControl::Kind;

  void restore_tenants() {
    std::set<TenantId> tenants;
    for (const auto& [node, copy] : survey_) {
      for (const TenantId id : copy.description.tenants) {
        if (metadata_.find_tenant(id) == nullptr) tenants.insert(id);
      }
    }
    for (const TenantId id : tenants) {
      Bytes name = fmt::format("recovered-{:016x}", id);
      while (metadata_.find_tenant_by_name(name) != nullptr) name += '_';
      plan_.changes.emplace_back(PutTenant{{.id = id, .name = std::move(name)}});
    }
  }

  void reassign_shard(const KeyRange& range, const Shard& shard, const RangeMap<Source>& sources) {
    if (shard.destination != kNoTeam && !abandoned_teams_.contains(shard.destination)) {
      salvage_.controls.push_back({shard.destination, {drop_range, range}});
    }
    for (const auto source : sources.find_intersecting(range.begin, range.end)) {
      const KeyRange part = source.get_range().intersect(range);
      if (source.value.node == 0) {
        plan_.lost_ranges.push_back(part);
      } else {
        salvage_.shards.push_back({part, {seed_team(source.value.node)}});
        used_sources_.assign(part, source.value);
      }
    }
  }

  TeamId seed_team(NodeId node) {
    const auto [entry, is_new] = seeded_teams_.emplace(node, next_team_id_);
    if (is_new) {
      const SurveyedCopy& copy = survey_.at(node);
      plan_.changes.emplace_back(PutTeam{{.id = next_team_id_++,
                                          .members = {copy.holder},
                                          .seed_version = copy.description.point.version}});
    }
    return entry->second;
  }

  void remove_seeds_from_teams() {
    const auto is_seed = [&](const TeamMember& m) { return seeded_teams_.contains(m.node.id); };
    for (auto [id, team] : metadata_.get_teams()) {
      if (!abandoned_teams_.contains(id) && std::erase_if(team.members, is_seed) > 0) {
        plan_.changes.emplace_back(PutTeam{std::move(team)});
      }
    }
  }

  void add_seed_controls(NodeId node, TeamId team) {
    for (const HeldRange& held : survey_.at(node).description.ranges) {
      for (const auto source : used_sources_.find_intersecting(held.range.begin, held.range.end)) {
        const TeamControl::Kind kind = source.value.node == node ? restore_range : drop_range;
        salvage_.controls.push_back({team, {kind, source.get_range().intersect(held.range)}});
      }
    }
  }

  TeamId choose_team_for_lost_ranges() {
    if (!seeded_teams_.empty()) return seeded_teams_.begin()->second;
    for (const auto& [node, copy] : survey_) {
      if (copy.description.state == following) return copy.description.team;
    }
    for (const auto& [node, copy] : survey_) {
      if (copy.description.state == stranded) return seed_team(node);
    }
    return kNoTeam;
  }

  void create_lost_ranges(TeamId team) {
    if (team == kNoTeam && !plan_.lost_ranges.empty()) {
      // No node has a copy that could own them, so the teams stay as they are.
      salvage_ = {};
      plan_.lost_ranges.clear();
    }
    for (const KeyRange& range : plan_.lost_ranges) {
      salvage_.shards.push_back({range, {team}});
      salvage_.controls.push_back({team, {create_range, range}});
    }
  }

  const Metadata& metadata_;
  const CopySurvey& survey_;
  TeamId next_team_id_;
  std::set<TeamId> abandoned_teams_;
  std::map<NodeId, TeamId> seeded_teams_;
  RangeMap<Source> used_sources_{kAbsoluteKeyEnd};
  Salvage salvage_;
  SalvagePlan plan_;
};

}  // namespace

std::set<TeamId> find_teams_to_abandon(const Metadata& metadata, const CopySurvey& survey) {
  std::set<TeamId> teams;
  for (const auto& [node, copy] : survey) {
    if (const Team* team = metadata.find_team_of_node(node)) teams.insert(team->id);
    if (const Team* team = metadata.find_team(copy.description.team)) teams.insert(team->id);
  }
  for (const auto& [node, copy] : survey) {
    const CopyDescription& description = copy.description;
    if (description.state == following || description.state == changing) {
      teams.erase(description.team);
    }
  }
  return teams;
}

std::set<NodeId> find_copies_to_strand(const Metadata& metadata, const History& history,
                                       const CopySurvey& survey) {
  const RangeMap<Source> sources = find_sources(history, survey);
  const std::set<TeamId> abandoned_teams = find_teams_to_abandon(metadata, survey);
  const auto is_abandoned = [&](const Shard& s) { return abandoned_teams.contains(s.owner); };
  std::set<NodeId> nodes;
  for (const auto& [node, surveyed] : survey) {
    const CopyDescription& copy = surveyed.description;
    if (copy.state != following) continue;
    const Version version = get_data_version(copy, history);
    const auto is_newer = [&](const Source& source) { return source.version > version; };
    const auto needs_salvage = [&](const HeldRange& held) {
      if (!held.is_complete) return held.is_owned;
      return held.is_owned ? has_value_in_range(sources, held.range, is_newer)
                           : has_value_in_range(metadata.get_shards(), held.range, is_abandoned);
    };
    const Team* team = metadata.find_team_of_node(node);
    if (team == nullptr || team->id != copy.team || !has_assigned_ranges(metadata, copy) ||
        std::ranges::any_of(copy.ranges, needs_salvage)) {
      nodes.insert(node);
    }
  }
  return nodes;
}

SalvagePlan plan_salvage(const Metadata& metadata, const History& history, const CopySurvey& survey,
                         TeamId next_team_id) {
  return SalvagePlanner(metadata, survey, next_team_id).plan(history);
}

}  // namespace cirrus::distributor
