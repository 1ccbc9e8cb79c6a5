#include "roles/distributor/team_state.h"

#include <algorithm>

namespace cirrus::distributor {

using enum MemberState;

std::vector<NodeInfo> list_staying_members(const Team& team, const NodeHealthTable& health_table) {
  const auto is_exempt = [&](const TeamMember& member) {
    return health_table.have_logs_room() && health_table.is_in_maintenance(member.node) &&
           health_table.is_awaited(team.id, member);
  };
  std::vector<NodeInfo> nodes;
  size_t awaited_count = std::ranges::count_if(team.members, is_exempt);
  for (const TeamMember& member : team.members) {
    const MemberState state = health_table.get_member_state(team.id, member);
    const bool is_awaited =
        is_exempt(member) || (health_table.is_awaited(team.id, member) &&
                              2 * ++awaited_count < health_table.get_configuration().replica_count);
    if (is_awaited || (state != leaving && state != lost)) nodes.push_back(member.node);
  }
  return nodes;
}

ZoneSet get_staying_zones(const Team& team, const NodeHealthTable& health_table) {
  return list_zones(list_staying_members(team, health_table));
}

bool is_settled(const Team& team, const NodeHealthTable& health_table) {
  const size_t replica_count = health_table.get_configuration().replica_count;
  return team.members.size() == replica_count &&
         health_table.count_members(team, {serving}) == replica_count;
}

bool can_receive_shards(const Team& team, const NodeHealthTable& health_table) {
  // Moves do not wait for a member that no longer survives.
  const auto is_stalled = [&](const TeamMember& member) {
    return health_table.is_surviving(member) &&
           health_table.get_stall(member.node.id) != StorageStall::none;
  };
  if (std::ranges::any_of(team.members, is_stalled)) return false;
  return !team.refuses_any_growth() && std::ranges::all_of(team.members, &TeamMember::is_ready) &&
         health_table.count_members(team, {serving, copying, leaving}) > 0;
}

DiskSpaceTable project_disk_space(const Metadata& metadata, const NodeHealthTable& health_table) {
  DiskSpaceTable space = health_table.get_disk_space();
  for (const auto& [id, team] : metadata.get_teams()) {
    for (const TeamMember& member : team.members) {
      if (member.is_ready) continue;
      const int64_t missing_bytes =
          health_table.get_disk_space().get_checkpoint_bytes(list_nodes(team.members)) -
          health_table.get_disk_space().get_copy_bytes({&member.node, 1});
      space.add_incoming_bytes({&member.node, 1}, std::max<int64_t>(missing_bytes, 0));
    }
  }
  return space;
}

}  // namespace cirrus::distributor
