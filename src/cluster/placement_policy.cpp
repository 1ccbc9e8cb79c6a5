#include "cluster/placement_policy.h"

#include <algorithm>
#include <map>
#include <optional>

#include "protocol/zone_label.h"

namespace cirrus {
namespace {

constexpr size_t kMaxSpreadCoordinatorCount = 9;

// Returns by how much the skew falls if `candidate` replaces `member`, or nothing against rule 1.
std::optional<int64_t> compute_skew_reduction(NodeSpan members, const NodeInfo& member,
                                              const NodeInfo& candidate) {
  if (!is_same_zone_label(candidate.zone, member.zone) && is_zone_used(members, candidate))
    return std::nullopt;
  const size_t new_count = count_colocated_members(members, candidate) -
                           count_colocated_members({&member, 1}, candidate);
  return static_cast<int64_t>(count_colocated_members(members, member)) -
         static_cast<int64_t>(new_count);
}

// Whether `member_count` members fit into availability zones with `zone_counts`, at most `limit` in
// each.
bool can_spread(size_t member_count, const std::vector<size_t>& zone_counts, size_t limit) {
  size_t capacity = 0;
  for (const size_t zone_count : zone_counts) capacity += std::min(zone_count, limit);
  return capacity >= member_count;
}

}  // namespace

std::vector<NodeInfo> list_nodes(const std::vector<RoleInstance>& instances) {
  std::vector<NodeInfo> nodes(instances.size());
  std::ranges::transform(instances, nodes.begin(), &RoleInstance::node);
  return nodes;
}

std::vector<NodeInfo> list_nodes(const std::vector<TeamMember>& members) {
  std::vector<NodeInfo> nodes(members.size());
  std::ranges::transform(members, nodes.begin(), &TeamMember::node);
  return nodes;
}

ZoneSet list_zones(NodeSpan nodes) {
  ZoneSet zones;
  for (const NodeInfo& node : nodes) zones.insert(node.zone);
  return zones;
}

ZoneSet list_availability_zones(NodeSpan nodes) {
  ZoneSet names;
  for (const NodeInfo& node : nodes) {
    if (!node.availability_zone.empty()) names.insert(node.availability_zone);
  }
  return names;
}

bool is_zone_used(NodeSpan members, const NodeInfo& node) {
  return std::ranges::any_of(
      members, [&](const NodeInfo& member) { return is_same_zone_label(member.zone, node.zone); });
}

size_t count_colocated_members(NodeSpan members, const NodeInfo& node) {
  if (node.availability_zone.empty()) return 0;
  return std::ranges::count_if(members, [&](const NodeInfo& member) {
    return member.id != node.id &&
           is_same_zone_label(member.availability_zone, node.availability_zone);
  });
}

size_t compute_skew(NodeSpan members) {
  size_t count = 0;
  for (const NodeInfo& member : members) count += count_colocated_members(members, member);
  return count / 2;
}

const NodeInfo* find_member_to_replace(NodeSpan members, const NodeInfo& candidate) {
  if (candidate.availability_zone.empty()) return nullptr;
  if (std::ranges::count(members, candidate.id, &NodeInfo::id) > 0) return nullptr;
  const NodeInfo* best = nullptr;
  int64_t best_reduction = 0;
  for (const NodeInfo& member : members) {
    const int64_t reduction = compute_skew_reduction(members, member, candidate).value_or(0);
    if (reduction <= best_reduction) continue;
    best = &member;
    best_reduction = reduction;
  }
  return best;
}

std::vector<const NodeInfo*> list_exchangeable_members(NodeSpan receiver, NodeSpan donor) {
  std::vector<const NodeInfo*> members;
  for (const NodeInfo& incoming : donor) {
    if (incoming.availability_zone.empty()) continue;
    const auto lowers_skew = [&](const NodeInfo& outgoing) {
      const int64_t reduction = compute_skew_reduction(receiver, outgoing, incoming).value_or(0);
      if (reduction <= 0) return false;
      const std::optional<int64_t> donor_reduction =
          compute_skew_reduction(donor, incoming, outgoing);
      return donor_reduction.has_value() && reduction + *donor_reduction > 0;
    };
    if (std::ranges::any_of(receiver, lowers_skew)) members.push_back(&incoming);
  }
  return members;
}

DonorSearch::DonorSearch(const TeamNodes& teams, NodeSpan spares, size_t replica_count)
    : teams_(teams) {
  std::vector<NodeInfo> nodes(spares.begin(), spares.end());
  for (const auto& [id, members] : teams) nodes.insert(nodes.end(), members.begin(), members.end());
  ZoneMap<size_t> node_counts;
  for (const NodeInfo& node : nodes) ++node_counts[node.availability_zone];
  const size_t limit = teams.size() * compute_availability_zone_limit(replica_count, nodes);
  size_t capacity = 0;
  for (const auto& [name, count] : node_counts) {
    capacity += name.empty() ? count : std::min(count, limit);
  }
  can_spread_all_teams_ = capacity >= teams.size() * replica_count;
}

std::vector<TeamId> DonorSearch::list_donors(TeamId receiver) const {
  const std::vector<NodeInfo>& members = teams_.at(receiver);
  const bool is_in_one_availability_zone =
      count_colocated_members(members, members.front()) + 1 == members.size();
  std::vector<TeamId> donors;
  if (!can_spread_all_teams_ && !is_in_one_availability_zone) return donors;
  for (const auto& [id, donor] : teams_) {
    if (id != receiver && should_exchange_members(members, donor)) donors.push_back(id);
  }
  return donors;
}

size_t compute_availability_zone_limit(size_t replica_count, NodeSpan storage_nodes) {
  const size_t count = std::max<size_t>(list_availability_zones(storage_nodes).size(), 1);
  return (replica_count + count - 1) / count;
}

size_t choose_coordinator_count(size_t replica_count, NodeSpan candidates) {
  const size_t min_count = 2 * replica_count - 1;
  if (replica_count < 2) return min_count;
  ZoneMap<ZoneViewSet> zones;
  for (const NodeInfo& node : candidates) {
    if (!node.availability_zone.empty()) zones[node.availability_zone].insert(node.zone);
  }
  std::vector<size_t> zone_counts;
  zone_counts.reserve(zones.size());
  for (const auto& [name, members] : zones) zone_counts.push_back(members.size());
  for (size_t count = min_count; count <= kMaxSpreadCoordinatorCount; count += 2) {
    if (can_spread(count, zone_counts, count / 2 - (replica_count - 2))) return count;
  }
  return min_count;
}

// A spare restores a copy with a sixth of the bytes of an evacuation and its reversal. So the
// automatic count covers two zones, or one in each availability zone, as far as whole teams' worth
// of nodes fit into a twentieth of the nodes. Once a team has been evacuated it is a tenth, so that
// its shards do not move back.
size_t choose_spare_count(const ClusterConfiguration& configuration, const Metadata& metadata,
                          NodeSpan storage_nodes) {
  if (configuration.spare_storage_count != 0) return configuration.spare_storage_count;
  ZoneMap<size_t> zone_sizes;
  size_t max_zone_size = 0;
  for (const NodeInfo& node : storage_nodes) {
    max_zone_size = std::max(max_zone_size, ++zone_sizes[node.zone]);
  }
  const bool has_removed_team =
      metadata.get_next_team_id() - kFirstTeamId > metadata.get_teams().size();
  const size_t replica_count = configuration.replica_count;
  const size_t idle_team_count =
      storage_nodes.size() / replica_count / (has_removed_team ? 10 : 20);
  const size_t zone_count = std::max<size_t>(list_availability_zones(storage_nodes).size(), 2);
  return std::min(zone_count * max_zone_size, idle_team_count * replica_count);
}

}  // namespace cirrus
