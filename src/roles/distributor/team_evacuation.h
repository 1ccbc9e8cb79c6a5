#pragma once

// Which teams hand their shards to others, and the changes of membership that accompany that.

#include <functional>
#include <map>
#include <set>

#include "cluster/spread_transfers.h"
#include "roles/distributor/metadata_editor.h"
#include "roles/distributor/node_health_table.h"

namespace cirrus::distributor {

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

}  // namespace cirrus::distributor
