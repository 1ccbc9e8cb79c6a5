#include "roles/controller/placement/coordinator_plan.h"

#include <algorithm>
#include <tuple>

namespace cirrus::controller {
namespace {

// A node may have restarted in another zone than the one in which it became a member.
const std::string& get_current_zone(const NodeInfo& member, const NodeRegistry& registry) {
  const NodeRecord* record = registry.find_node(member.id);
  return record == nullptr ? member.zone : record->report.node.zone;
}

bool is_zone_taken(const NodeInfo& node, const std::vector<NodeInfo>& members,
                   const NodeRegistry& registry) {
  return std::ranges::any_of(members, [&](const NodeInfo& member) {
    return get_current_zone(member, registry) == get_current_zone(node, registry);
  });
}

const NodeRecord* find_new_coordinator(const std::vector<NodeInfo>& members,
                                       const ClusterState& state, const NodeRegistry& registry) {
  const ClusterConfiguration& configuration = state.configuration;
  // Recovery syncs the coordinators' disks, so it prefers disks that are otherwise idle.
  const auto get_rank = [&](const NodeRecord& record) {
    const NodeCapabilities& capabilities = record.report.capabilities;
    return std::tuple(registry.get_penalty(record), capabilities.storage, capabilities.log);
  };
  const NodeRecord* best = nullptr;
  for (const auto& [id, record] : registry.get_records()) {
    const NodeInfo& node = record.report.node;
    const bool is_excluded = std::ranges::any_of(members, [&](const NodeInfo& member) {
      return member.id == node.id || member.address == node.address;
    });
    if (is_excluded || is_zone_taken(node, members, registry)) continue;
    if (!registry.is_alive(record) || registry.is_suspect(record)) continue;
    if (configuration.is_drained(id) || record.report.is_stopping) continue;
    // Its register may belong to an abandoned history.
    if (record.report.newest_generation > get_last_generation(state)) continue;
    if (best == nullptr || get_rank(record) < get_rank(*best)) best = &record;
  }
  return best;
}

// A wiped node returns with a new id at its old address. The member is then gone for good, and
// until it is replaced, a restarted coordinator has one peer fewer to adopt from.
bool has_successor(const NodeInfo& member, const NodeRegistry& registry) {
  return !registry.is_alive(member.id) &&
         std::ranges::any_of(registry.get_records(), [&](const auto& entry) {
           return entry.second.report.node.address == member.address &&
                  registry.is_alive(entry.second);
         });
}

// Each member of a new set adopts the register from its peers, so it takes more than a majority.
bool can_take_over(const std::vector<NodeInfo>& members, const NodeRegistry& registry) {
  const size_t working_count = std::ranges::count_if(members, [&](const NodeInfo& member) {
    return registry.is_alive(member.id) && !registry.has_hung_disk(member.id);
  });
  return working_count >= std::min(members.size(), members.size() / 2 + 2);
}

// Fills the vacancies in `members` from `unsound_members`. A member that may yet return is better
// than none. Next come drained members, which can vote. An even set needs as many votes as the next
// larger one, so the removal that leads to it would only discard the vote of a member that returns.
void keep_unsound_members(const ClusterState& state, const NodeRegistry& registry,
                          const ControllerOptions& options, std::vector<NodeInfo> unsound_members,
                          std::vector<NodeInfo>& members) {
  const ClusterConfiguration& configuration = state.configuration;
  const size_t current_count = state.coordinators.size();
  const auto may_return = [&](const NodeInfo& member) {
    const bool is_failing_now = !registry.is_alive(member.id) || registry.has_hung_disk(member.id);
    return !configuration.is_drained(member.id) &&
           (!is_failing_now ||
            registry.get_unhealthy_duration(member.id) < options.coordinator_removal_timeout);
  };
  std::ranges::sort(unsound_members, {}, [&](const NodeInfo& member) {
    return std::tuple(!may_return(member), !registry.is_alive(member.id), member.id);
  });
  const size_t min_count = std::min<size_t>(configuration.replica_count, current_count);
  for (const NodeInfo& member : unsound_members) {
    const bool is_superseded = std::ranges::any_of(members, [&](const NodeInfo& other) {
      return other.address == member.address ||
             (other.zone == member.zone &&
              std::ranges::count(state.coordinators, other.id, &NodeInfo::id) == 0);
    });
    const bool makes_count_odd = members.size() % 2 == 0 && !configuration.is_drained(member.id) &&
                                 !has_successor(member, registry);
    const size_t max_count = may_return(member) || makes_count_odd ? current_count : min_count;
    if (!is_superseded && members.size() < max_count) members.push_back(member);
  }
}

}  // namespace

std::vector<NodeInfo> plan_coordinators(const ClusterState& state, const NodeRegistry& registry,
                                        const ControllerOptions& options) {
  const ClusterConfiguration& configuration = state.configuration;
  std::vector<NodeInfo> members;
  std::vector<NodeInfo> unsound_members;
  std::vector<NodeInfo> redundant_members;
  for (NodeInfo member : state.coordinators) {
    member.address = registry.resolve_address(member);
    const bool is_sound =
        !configuration.is_drained(member.id) && !has_successor(member, registry) &&
        registry.get_unhealthy_duration(member.id) < options.coordinator_replacement_timeout;
    if (!is_sound) {
      unsound_members.push_back(std::move(member));
    } else if (configuration.replica_count > 1 && is_zone_taken(member, members, registry)) {
      // The loss of one zone must cost one vote only.
      redundant_members.push_back(std::move(member));
    } else {
      members.push_back(std::move(member));
    }
  }

  const size_t current_count = state.coordinators.size();
  // A new zone may be the only possible replacement of a member that has just failed.
  const bool may_grow = std::ranges::all_of(
      members, [&](const NodeInfo& member) { return registry.is_alive(member.id); });
  const size_t target_count =
      std::max<size_t>(may_grow ? 2 * configuration.replica_count - 1 : 0, current_count);
  while (members.size() < target_count) {
    const NodeRecord* record = find_new_coordinator(members, state, registry);
    if (record == nullptr) break;
    members.push_back(record->report.node);
  }

  keep_unsound_members(state, registry, options, std::move(unsound_members), members);
  for (const NodeInfo& member : redundant_members) {
    if (members.size() < configuration.replica_count) members.push_back(member);
  }

  const bool has_same_nodes =
      std::ranges::is_permutation(members, state.coordinators, {}, &NodeInfo::id, &NodeInfo::id);
  if (!has_same_nodes && !can_take_over(members, registry)) return state.coordinators;
  return std::ranges::is_permutation(members, state.coordinators) ? state.coordinators : members;
}

bool can_resize_coordinators(const ClusterState& state, const NodeRegistry& registry,
                             const std::vector<NodeInfo>& planned_members, Duration plan_time) {
  const size_t planned_count = planned_members.size();
  if (planned_count == state.coordinators.size()) return true;
  const Duration cutoff_time =
      planned_count < state.coordinators.size() ? plan_time : registry.get_last_registration_time();
  // The plan itself allows for the failures that are known.
  const auto has_known_state = [&](const NodeInfo& member) {
    return !registry.is_alive(member.id) ||
           registry.find_node(member.id)->last_report_time > cutoff_time;
  };
  return std::ranges::all_of(state.coordinators, has_known_state) &&
         std::ranges::all_of(planned_members, has_known_state);
}

}  // namespace cirrus::controller
