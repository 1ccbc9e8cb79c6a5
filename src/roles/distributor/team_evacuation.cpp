#include "roles/distributor/team_evacuation.h"

#include <algorithm>

#include "base/probe.h"
#include "roles/distributor/team_state.h"

namespace cirrus::distributor {
namespace {

using enum MemberState;

// Whether the copies of `source`'s shards stay in as many zones while `transferred_node` rebuilds.
// They do not if the survivors of `destination` share their zones with the rest of `source`.
bool keeps_zone_count(Team source, NodeId transferred_node, const Team& destination,
                      const NodeHealthTable& health_table) {
  std::erase_if(source.members, [](const TeamMember& member) { return !member.is_ready; });
  const CopyCounts source_copies = health_table.count_copies(source);
  Team holders = std::move(source);
  std::ranges::copy_if(destination.members, std::back_inserter(holders.members),
                       [&](const TeamMember& member) { return health_table.is_surviving(member); });
  // The destination's zones may replace an earlier transferred member. They are required only
  // while an absent member is awaited, so that a drain or the hold timeout ends the wait.
  const size_t required_count = source_copies.awaited_count > source_copies.surviving_count
                                    ? health_table.count_copies(holders).awaited_count
                                    : source_copies.awaited_count;
  std::erase_if(holders.members,
                [&](const TeamMember& member) { return member.node.id == transferred_node; });
  return health_table.count_copies(holders).awaited_count >= required_count;
}

}  // namespace

std::set<TeamId> find_teams_to_evacuate(const Metadata& metadata,
                                        const NodeHealthTable& health_table) {
  std::set<TeamId> teams;
  // The team to keep if all lack a member: one that can receive, with the most copies.
  std::tuple<bool, size_t, TeamId> best_team;
  for (const auto& [id, team] : metadata.get_teams()) {
    if (get_staying_zones(team, health_table).size() >=
        health_table.get_configuration().replica_count)
      continue;
    teams.insert(id);
    // A move makes the copy of a member that it skips incomplete, which must not reverse the
    // choice.
    Team survivors = team;
    std::erase_if(survivors.members,
                  [&](const auto& member) { return !health_table.is_surviving(member); });
    best_team = std::max(best_team, {can_receive_shards(team, health_table),
                                     health_table.count_sources(survivors), id});
  }
  if (teams.empty() || teams.size() < metadata.get_teams().size()) return teams;
  // A team in the same zones could neither repair that one nor gain a copy from it.
  const ZoneSet kept_zones =
      get_staying_zones(*metadata.find_team(std::get<TeamId>(best_team)), health_table);
  std::erase_if(teams, [&](TeamId id) {
    return get_staying_zones(*metadata.find_team(id), health_table) == kept_zones;
  });
  return teams;
}

std::set<TeamId> find_waiting_teams(const Metadata& metadata, const NodeHealthTable& health_table) {
  std::set<TeamId> teams;
  bool has_complete_team = false;
  for (const auto& [id, team] : metadata.get_teams()) {
    const size_t zone_count = get_staying_zones(team, health_table).size();
    const size_t replica_count = health_table.get_configuration().replica_count;
    const size_t awaited_count = std::ranges::count_if(team.members, [&](const TeamMember& member) {
      return health_table.is_awaited(team.id, member);
    });
    if (zone_count >= replica_count + awaited_count) {
      has_complete_team = true;
    } else if (awaited_count > 0) {
      teams.insert(id);
    }
  }
  return has_complete_team ? teams : std::set<TeamId>();
}

std::vector<Dissolution> find_dissolutions(const Metadata& metadata,
                                           const NodeHealthTable& health_table) {
  TeamNodes teams;
  bool has_skewed_team = false;
  for (const auto& [id, team] : metadata.get_teams()) {
    if (!is_settled(team, health_table)) return {};
    teams[id] = list_nodes(team.members);
    has_skewed_team |= compute_skew(teams[id]) > 0;
  }
  if (!has_skewed_team) return {};
  const DiskSpaceTable& space = health_table.get_disk_space();
  std::vector<NodeInfo> spares;
  for (const NodeReport* spare : health_table.get_spares(metadata)) {
    spares.push_back(spare->node);
    for (const auto& [id, members] : teams) {
      if (can_spread_team(space, members, spare->node)) return {};
    }
  }
  return list_dissolutions(
      teams, DonorSearch(teams, spares, health_table.get_configuration().replica_count), space);
}

std::map<TeamId, TeamId> find_transfer_destinations(const Metadata& metadata) {
  std::map<TeamId, TeamId> destinations;
  for (const auto shard : metadata.get_shards()) {
    if (shard.value.destination == kNoTeam || shard.value.is_swapped) continue;
    destinations.try_emplace(shard.value.owner, shard.value.destination);
  }
  return destinations;
}

Changes plan_member_transfer(Team source, Team destination, const NodeHealthTable& health_table) {
  if (source.members.size() < 2) return {};
  const ZoneSet zones = get_staying_zones(destination, health_table);
  const std::vector<NodeInfo> receivers = list_nodes(destination.members);
  const auto member = std::ranges::find_if(source.members, [&](const TeamMember& candidate) {
    return health_table.get_member_state(source.id, candidate) == serving &&
           !zones.contains(candidate.node.zone) &&
           health_table.get_disk_space().can_hold_copy(candidate.node, receivers,
                                                       TransferPurpose::repair) &&
           keeps_zone_count(source, candidate.node.id, destination, health_table);
  });
  if (member == source.members.end()) return {};
  CIRRUS_PROBE("a member of an evacuated team joins the destination");
  destination.members.push_back({.node = member->node, .boot_id = member->boot_id});
  source.members.erase(member);
  return {PutTeam{std::move(source)}, PutTeam{std::move(destination)}};
}

void renew_skipped_members(const Team& destination,
                           const std::function<bool(const TeamMember&)>& is_skipped,
                           Changes& changes) {
  Team team = destination;
  for (TeamMember& member : team.members) {
    if (is_skipped(member) && !member.is_released()) member.retention_version = 0;
  }
  if (team != destination) changes.emplace_back(PutTeam{std::move(team)});
}

}  // namespace cirrus::distributor
