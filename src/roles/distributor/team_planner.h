#pragma once

#include <functional>
#include <map>
#include <set>

#include "cluster/spread_transfers.h"
#include "roles/distributor/metadata_editor.h"
#include "roles/distributor/node_health_table.h"

namespace cirrus::distributor {

// The first unused ones; see id_allocation.h.
struct NextIds {
  TeamId team_id = kNoTeam;
  uint64_t tenant_number = 0;
};

// Returns the changes that form teams from free nodes, add spares to teams that lack a member or
// could spread better, and remove members whose replacements are durable. On a new cluster they
// also divide the key space among the first teams and create the default tenant.
Changes plan_team_changes(const Metadata& metadata, const NodeHealthTable& health_table,
                          NextIds next_ids, Random& random);

// Returns the disk space that remains once all joiners have their copies.
DiskSpaceTable project_disk_space(const Metadata& metadata, const NodeHealthTable& health_table);

// Returns the teams that lack a member which no spare replaces, and whose shards must therefore
// move. It never returns all teams: the nodes of the emptied ones then repair the others.
std::set<TeamId> find_teams_to_evacuate(const Metadata& metadata,
                                        const NodeHealthTable& health_table);

// Returns the teams that await a member, unless no team is complete. They receive no shards.
std::set<TeamId> find_waiting_teams(const Metadata& metadata, const NodeHealthTable& health_table);

// Returns the teams whose members, as spares, would lower the skew of another, the best first. That
// is the last resort: every team is replicated, and no spare would lower any skew.
std::vector<Dissolution> find_dissolutions(const Metadata& metadata,
                                           const NodeHealthTable& health_table);

// Maps each owner of moving shards to the one of their destinations that may receive its member.
std::map<TeamId, TeamId> find_transfer_destinations(const Metadata& metadata);

// Returns the changes that make a member of `source` join `destination`, or none if no member fits.
// Requires: the surviving members of `destination` have durable copies of all shards of `source`.
Changes plan_member_transfer(Team source, Team destination, const NodeHealthTable& health_table);

// Completes `changes`, which make `destination` an owner. A member that the move has skipped still
// reports a complete copy. With a new retention version, it counts again only once it has applied
// the changes.
void renew_skipped_members(const Team& destination,
                           const std::function<bool(const TeamMember&)>& is_skipped,
                           Changes& changes);

// Whether shards may move to `team`, or continue to.
bool can_receive_shards(const Team& team, const NodeHealthTable& health_table);

}  // namespace cirrus::distributor
