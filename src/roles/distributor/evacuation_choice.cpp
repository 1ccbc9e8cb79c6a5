#include "roles/distributor/evacuation_choice.h"

#include <algorithm>
#include <map>
#include <string_view>
#include <vector>

#include "base/probe.h"
#include "protocol/zone_label.h"

namespace cirrus::distributor {
namespace {

struct DegradedTeam {
  TeamId id = kNoTeam;
  ZoneViewSet surviving_zones;
  double evacuation_cost = 0;
};

// The cost is the weight that has yet to start moving, so an evacuation that has begun stays the
// cheapest when further teams time out. It is higher if the survivors share zones with the teams
// that they should repair.
void estimate_costs(std::vector<DegradedTeam>& teams, const ShardLayout& layout) {
  std::map<TeamId, double> idle_weights;
  for (const PlacedShard& shard : layout.shards) {
    if (!shard.is_moving()) idle_weights[shard.placement.owner] += shard.load.weight;
  }
  std::multiset<std::string_view, ZoneLabelOrder> zones;
  for (const DegradedTeam& team : teams) {
    zones.insert(team.surviving_zones.begin(), team.surviving_zones.end());
  }
  for (DegradedTeam& team : teams) {
    team.evacuation_cost = idle_weights[team.id];
    for (const std::string_view zone : team.surviving_zones) {
      team.evacuation_cost *= static_cast<double>(zones.count(zone));
    }
  }
}

// The survivors of an evacuated team become spares, which repair other teams with a third of the
// bytes.
std::set<TeamId> select_donor_teams(std::vector<DegradedTeam> teams, size_t replica_count) {
  std::ranges::stable_sort(teams, {}, [](const DegradedTeam& team) {
    return std::pair(team.surviving_zones.size(), team.evacuation_cost);
  });
  size_t missing_count = 0;
  for (const DegradedTeam& team : teams)
    missing_count += replica_count - team.surviving_zones.size();
  std::set<TeamId> donors;
  for (const DegradedTeam& team : teams) {
    if (donors.size() * replica_count < missing_count ||
        team.surviving_zones.size() <= replica_count / 2) {
      donors.insert(team.id);
    } else {
      CIRRUS_PROBE("a team waits for the survivors of another one");
    }
  }
  return donors;
}

}  // namespace

// Unlike a loss or a drain, suspicion may be the effect of load, to which each evacuation adds. So
// suspects are evacuated last and one zone at a time, and a repair cannot cascade.
std::set<TeamId> select_current_evacuations(const std::set<TeamId>& incomplete_teams,
                                            const Metadata& metadata,
                                            const NodeHealthTable& health_table,
                                            const ShardLayout& layout) {
  const size_t replica_count = health_table.get_configuration().replica_count;
  std::vector<DegradedTeam> degraded_teams;
  ZoneMap<std::set<TeamId>> teams_by_suspect_zone;
  for (const TeamId id : incomplete_teams) {
    ZoneViewSet zones;
    for (const TeamMember& member : metadata.find_team(id)->members) {
      const MemberState state = health_table.get_member_state(id, member);
      if (state == MemberState::lost || health_table.get_configuration().is_drained(member.node.id))
        continue;
      zones.insert(member.node.zone);
      if (state == MemberState::leaving) teams_by_suspect_zone[member.node.zone].insert(id);
    }
    if (zones.size() < replica_count) degraded_teams.push_back({id, std::move(zones)});
  }
  if (degraded_teams.empty()) {
    return teams_by_suspect_zone.empty() ? std::set<TeamId>()
                                         : teams_by_suspect_zone.begin()->second;
  }
  estimate_costs(degraded_teams, layout);
  return select_donor_teams(std::move(degraded_teams), replica_count);
}

}  // namespace cirrus::distributor
