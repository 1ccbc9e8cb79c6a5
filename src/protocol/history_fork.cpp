#include "protocol/history_fork.h"

#include <algorithm>

namespace cirrus {

bool have_histories_forked(const History& left, const History& right) {
  if (left.branch_version == right.branch_version) return false;
  if (left.timelines.empty() || right.timelines.empty()) return false;
  const bool is_left_lower =
      left.timelines.back().start_version < right.timelines.back().start_version;
  const History& lower = is_left_lower ? left : right;
  const History& higher = is_left_lower ? right : left;

  const Version start_version = lower.timelines.back().start_version;
  if (start_version > higher.timelines.front().fork_version) {
    return std::ranges::count(higher.timelines, start_version, &Timeline::start_version) == 0;
  }
  // `higher` no longer lists the timelines of that age.
  return higher.branch_version <= start_version || higher.is_lost(start_version);
}

bool lacks_branch(const History& history, Version branch_version) {
  const auto is_listed = [&](const std::vector<Timeline>& timelines) {
    return std::ranges::count(timelines, branch_version, &Timeline::start_version) > 0;
  };
  return branch_version != history.branch_version &&
         branch_version > history.unlisted_branch_version && !is_listed(history.timelines) &&
         !is_listed(history.retired_branches);
}

bool has_conflicting_branch(const History& history, const History& other) {
  return lacks_branch(other, history.branch_version) && have_histories_forked(history, other);
}

std::vector<Address> list_coordinators_and_logs(const ClusterState& state) {
  std::vector<Address> addresses = state.get_coordinator_addresses();
  for (const Generation& generation : state.generations) {
    for (const LogGroup& group : generation.log_groups) {
      for (const RoleInstance& log : group.replicas) addresses.push_back(log.node.address);
    }
  }
  return addresses;
}

}  // namespace cirrus
