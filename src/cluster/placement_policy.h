#pragma once

// How teams, log groups and coordinators spread over failure domains. The roles choose nodes by
// these rules, and `status` judges their choices by them.
//
// 1. The members of a set are in distinct zones.
// 2. A further member comes from the availability zone that has the fewest members.
// 3. A member is replaced if that lowers the set's skew: its number of pairs of members that share
//    an availability zone.
//
// A node without an availability zone shares none. So a cluster without labels has no skew, and a
// cluster that is being labelled moves only the members that are known to share one.

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "protocol/cluster_state.h"
#include "protocol/metadata.h"
#include "protocol/zone_label.h"

namespace cirrus {

using NodeSpan = std::span<const NodeInfo>;

std::vector<NodeInfo> list_nodes(const std::vector<RoleInstance>& instances);
std::vector<NodeInfo> list_nodes(const std::vector<TeamMember>& members);

ZoneSet list_zones(NodeSpan nodes);
ZoneSet list_availability_zones(NodeSpan nodes);  // Without the empty one.

// Rule 1: whether one of `members` is in the zone of `node`.
bool is_zone_used(NodeSpan members, const NodeInfo& node);

// Rule 2: the number of other `members` in the availability zone of `node`.
size_t count_colocated_members(NodeSpan members, const NodeInfo& node);

size_t compute_skew(NodeSpan members);

// Rule 3: returns the member whose replacement by `candidate` lowers the skew most, or null.
const NodeInfo* find_member_to_replace(NodeSpan members, const NodeInfo& candidate);

// Rule 3 without a free node: returns the members of `donor` whose exchange with one of `receiver`
// lowers both the skew of `receiver` and the sum for both sets.
std::vector<const NodeInfo*> list_exchangeable_members(NodeSpan receiver, NodeSpan donor);
inline bool should_exchange_members(NodeSpan receiver, NodeSpan donor) {
  return !list_exchangeable_members(receiver, donor).empty();
}

// The nodes of each team.
using TeamNodes = std::map<TeamId, std::vector<NodeInfo>>;

// Finds the teams that may be dissolved, so that a member can lower the skew of a receiving team.
// If the availability zones are too uneven for new teams to take their place, that costs capacity,
// and is done only for a receiver that one availability zone holds entirely.
class DonorSearch {
 public:
  // `teams` must outlive the object.
  DonorSearch(const TeamNodes& teams, NodeSpan spares, size_t replica_count);

  std::vector<TeamId> list_donors(TeamId receiver) const;

 private:
  const TeamNodes& teams_;
  bool can_spread_all_teams_ = false;
};

// The most members of a new team that one availability zone may have.
size_t compute_availability_zone_limit(size_t replica_count, NodeSpan storage_nodes);

// The fewest coordinators on `candidates` that keep a majority after the loss of an availability
// zone and of `replica_count - 2` further zones. If nine cannot, it is `2 * replica_count - 1`.
size_t choose_coordinator_count(size_t replica_count, NodeSpan candidates);

// The number of the live `storage_nodes` that stay out of teams, so that they can repair one.
size_t choose_spare_count(const ClusterConfiguration& configuration, const Metadata& metadata,
                          NodeSpan storage_nodes);

}  // namespace cirrus
