#include "roles/controller/placement/coordinator_plan.h"

#include <algorithm>
#include <tuple>

#include "base/probe.h"
#include "cluster/placement_policy.h"
#include "protocol/zone_label.h"

namespace cirrus::controller {
namespace {

// A node may have restarted with other labels than those with which it became a member.
const NodeInfo& get_current_node(const NodeInfo& member, const NodeRegistry& registry) {
  const NodeRecord* record = registry.find_node(member.id);
  return record == nullptr ? member : record->report.node;
}

std::vector<NodeInfo> list_current_nodes(std::vector<NodeInfo> members,
                                         const NodeRegistry& registry) {
  for (NodeInfo& member : members) member = get_current_node(member, registry);
  return members;
}

// Returns the nodes that may become coordinators, the best first.
std::vector<NodeInfo> list_candidates(const ClusterState& state, const NodeRegistry& registry) {
  std::vector<const NodeRecord*> records;
  for (const auto& [id, record] : registry.get_records()) {
    if (!registry.is_alive(record) || registry.is_suspect(record)) continue;
    if (state.configuration.is_drained(id) || record.report.is_stopping) continue;
    // Its register may belong to an abandoned history.
    if (record.report.newest_generation > get_last_generation(state)) continue;
    records.push_back(&record);
  }
  // Recovery syncs the coordinators' disks, so it prefers disks that are otherwise idle.
  std::ranges::stable_sort(records, {}, [&](const NodeRecord* record) {
    const NodeCapabilities& capabilities = record->report.capabilities;
    return std::tuple(registry.get_penalty(*record), capabilities.storage, capabilities.log);
  });
  std::vector<NodeInfo> nodes;
  nodes.reserve(records.size());
  for (const NodeRecord* record : records) nodes.push_back(record->report.node);
  return nodes;
}

const NodeInfo* find_new_coordinator(const std::vector<NodeInfo>& members, NodeSpan candidates,
                                     const NodeRegistry& registry) {
  const std::vector<NodeInfo> current_nodes = list_current_nodes(members, registry);
  const NodeInfo* best = nullptr;
  for (const NodeInfo& node : candidates) {
    const bool is_excluded = std::ranges::any_of(members, [&](const NodeInfo& member) {
      return member.id == node.id || member.address == node.address;
    });
    if (is_excluded || is_zone_used(current_nodes, node)) continue;
    if (best == nullptr || count_colocated_members(current_nodes, node) <
                               count_colocated_members(current_nodes, *best)) {
      best = &node;
    }
  }
  return best;
}

// Replaces members for as long as that lowers the skew.
void spread_coordinators(NodeSpan candidates, const NodeRegistry& registry,
                         std::vector<NodeInfo>& members) {
  while (const NodeInfo* candidate = find_new_coordinator(members, candidates, registry)) {
    const std::vector<NodeInfo> current_nodes = list_current_nodes(members, registry);
    const NodeInfo* replaced = find_member_to_replace(current_nodes, *candidate);
    if (replaced == nullptr) return;
    CIRRUS_PROBE("a coordinator moves to another availability zone");
    *std::ranges::find(members, replaced->id, &NodeInfo::id) = *candidate;
  }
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

// A member that cannot connect to the controller still votes.
Duration get_failure_duration(const NodeInfo& member, const NodeRegistry& registry) {
  return registry.is_cut_off_coordinator(member.id) ? Duration()
                                                    : registry.get_unhealthy_duration(member.id);
}

bool may_return(const NodeInfo& member, const ClusterConfiguration& configuration,
                const NodeRegistry& registry, const ControllerOptions& options) {
  const bool is_failing_now = !registry.is_alive(member.id) || registry.has_hung_disk(member.id);
  return !configuration.is_drained(member.id) &&
         (!is_failing_now ||
          get_failure_duration(member, registry) < options.coordinator_removal_timeout);
}

// Fills the vacancies in `members` from `unsound_members`. A member that may yet return is better
// than none. Next come drained members, which can vote. An even set needs as many votes as the next
// larger one, so the removal that leads to it would only discard the vote of a member that returns.
void keep_unsound_members(const ClusterState& state, const NodeRegistry& registry,
                          const ControllerOptions& options, std::vector<NodeInfo> unsound_members,
                          std::vector<NodeInfo>& members) {
  const ClusterConfiguration& configuration = state.configuration;
  const size_t current_count = state.coordinators.size();
  std::ranges::sort(unsound_members, {}, [&](const NodeInfo& member) {
    return std::tuple(!may_return(member, configuration, registry, options),
                      !registry.is_alive(member.id), member.id);
  });
  const size_t min_count = std::min<size_t>(configuration.replica_count, current_count);
  for (const NodeInfo& member : unsound_members) {
    const bool is_superseded = std::ranges::any_of(members, [&](const NodeInfo& other) {
      return other.address == member.address ||
             (is_same_zone_label(other.zone, member.zone) &&
              std::ranges::count(state.coordinators, other.id, &NodeInfo::id) == 0);
    });
    const bool makes_count_odd = members.size() % 2 == 0 && !configuration.is_drained(member.id) &&
                                 !has_successor(member, registry);
    const size_t max_count = may_return(member, configuration, registry, options) || makes_count_odd
                                 ? current_count
                                 : min_count;
    if (!is_superseded && members.size() < max_count) members.push_back(member);
  }
}

// A set that has grown for the availability zones needs no failed member to stay odd: one vote
// fewer tolerates as many failures, and lets the cluster be fully replicated.
void shrink_spread_set(const ClusterState& state, const NodeRegistry& registry,
                       const ControllerOptions& options, std::vector<NodeInfo>& members) {
  const size_t min_count = 2 * state.configuration.replica_count - 1;
  if (members.size() <= min_count ||
      list_availability_zones(list_current_nodes(members, registry)).empty()) {
    return;
  }
  std::erase_if(members, [&](const NodeInfo& member) {
    return !may_return(member, state.configuration, registry, options);
  });
  if (members.size() % 2 == 1) return;
  const std::vector<NodeInfo> nodes = list_current_nodes(members, registry);
  const auto removed = std::ranges::max_element(nodes, {}, [&](const NodeInfo& node) {
    return std::pair(!registry.is_alive(node.id), count_colocated_members(nodes, node));
  });
  members.erase(members.begin() + (removed - nodes.begin()));
}

std::vector<NodeInfo>::const_iterator find_most_colocated_node(const std::vector<NodeInfo>& nodes) {
  return std::ranges::max_element(
      nodes, {}, [&](const NodeInfo& node) { return count_colocated_members(nodes, node); });
}

// Returns how many failures a majority of `nodes` survives, up to `max_count`, if the first one is
// that of an availability zone and the others are those of zones.
size_t count_tolerated_failures(const std::vector<NodeInfo>& nodes, size_t max_count) {
  const size_t lost_count = count_colocated_members(nodes, *find_most_colocated_node(nodes)) + 1;
  const size_t minority_size = (nodes.size() - 1) / 2;
  return lost_count > minority_size ? 0 : std::min(1 + minority_size - lost_count, max_count);
}

// Replacements come from wherever nodes are left. Fewer members of a large availability zone may
// then tolerate its loss although the whole set does not.
void shrink_skewed_set(const ClusterConfiguration& configuration, const NodeRegistry& registry,
                       std::vector<NodeInfo>& members) {
  std::vector<NodeInfo> nodes = list_current_nodes(members, registry);
  const auto is_live_and_labelled = [&](const NodeInfo& node) {
    return registry.is_alive(node.id) && !node.availability_zone.empty();
  };
  if (!std::ranges::all_of(nodes, is_live_and_labelled)) return;
  const size_t max_count = configuration.replica_count - 1;
  while (nodes.size() > 2 * configuration.replica_count - 1) {
    nodes.erase(find_most_colocated_node(nodes));
    if (nodes.size() % 2 == 0 ||
        count_tolerated_failures(nodes, max_count) <=
            count_tolerated_failures(list_current_nodes(members, registry), max_count)) {
      continue;
    }
    CIRRUS_PROBE("the coordinators shrink to tolerate the loss of an availability zone");
    std::erase_if(members, [&](const NodeInfo& member) {
      return std::ranges::count(nodes, member.id, &NodeInfo::id) == 0;
    });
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
        get_failure_duration(member, registry) < options.coordinator_replacement_timeout;
    if (!is_sound) {
      unsound_members.push_back(std::move(member));
    } else if (configuration.replica_count > 1 &&
               is_zone_used(list_current_nodes(members, registry),
                            get_current_node(member, registry))) {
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
  const std::vector<NodeInfo> candidates = list_candidates(state, registry);
  const size_t target_count =
      std::max(may_grow ? choose_coordinator_count(configuration.replica_count, candidates) : 0,
               current_count);
  while (members.size() < target_count) {
    const NodeInfo* node = find_new_coordinator(members, candidates, registry);
    if (node == nullptr) break;
    members.push_back(*node);
  }
  if (may_grow) {
    // An unlabelled candidate would hide the labelled ones, and is not known to lower the skew.
    std::vector<NodeInfo> labelled_candidates = candidates;
    std::erase_if(labelled_candidates,
                  [](const NodeInfo& node) { return node.availability_zone.empty(); });
    spread_coordinators(labelled_candidates, registry, members);
  }

  keep_unsound_members(state, registry, options, std::move(unsound_members), members);
  shrink_spread_set(state, registry, options, members);
  shrink_skewed_set(configuration, registry, members);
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
