#pragma once

// What the planners of teams and of moves conclude about the members of a team.

#include <vector>

#include "roles/distributor/node_health_table.h"

namespace cirrus::distributor {

// The members that are expected to stay in the team. The logs are trimmed only while a majority has
// copies, so at most a minority is awaited, except in a maintenance while the logs have room.
std::vector<NodeInfo> list_staying_members(const Team& team, const NodeHealthTable& health_table);
ZoneSet get_staying_zones(const Team& team, const NodeHealthTable& health_table);

// Whether the team has no replacement under way, and needs none.
bool is_settled(const Team& team, const NodeHealthTable& health_table);

// Whether shards may move to `team`, or continue to.
bool can_receive_shards(const Team& team, const NodeHealthTable& health_table);

// Returns the disk space that remains once all joiners have their copies.
DiskSpaceTable project_disk_space(const Metadata& metadata, const NodeHealthTable& health_table);

}  // namespace cirrus::distributor
