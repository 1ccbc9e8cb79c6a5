#include "cluster/disaster_recovery/forced_value.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/probe.h"
#include "cluster/register/register_quorum.h"
#include "protocol/history_fork.h"

namespace cirrus {
namespace {

struct Candidate {
  const RegisterValue* value = nullptr;
  Address holder;
  bool is_published = false;
};

// Newest first.
std::vector<Candidate> list_candidates(const std::vector<NodeKnowledge>& nodes) {
  std::vector<Candidate> candidates;
  for (const auto& [accepted, published] : nodes) {
    if (accepted.state.value) candidates.push_back({&*accepted.state.value, accepted.node.address});
    if (published.value) candidates.push_back({&*published.value, accepted.node.address, true});
  }
  std::ranges::stable_sort(candidates, std::greater(), [](const Candidate& candidate) {
    return std::pair(candidate.value->get_order(), candidate.value->superseded_coordinators.size());
  });
  return candidates;
}

Status check_single_instance(const std::vector<Candidate>& candidates) {
  std::set<uint64_t> instance_ids;
  for (const Candidate& candidate : candidates)
    instance_ids.insert(candidate.value->state.instance_id);
  if (instance_ids.size() <= 1) return {};
  return make_error(
      ErrorCode::wrong_cluster,
      "the nodes belong to the cluster instances {:x}; stop those of the deleted cluster",
      fmt::join(instance_ids, " and "));
}

// A wiped node has another id, and so denies nothing.
bool is_denied_by_logs(const ClusterState& state, const std::vector<NodeKnowledge>& nodes) {
  const auto is_denied = [&](const RoleInstance& log) {
    return std::ranges::any_of(nodes, [&](const NodeKnowledge& node) {
      return node.accepted.node.id == log.node.id && node.published.has_opened_logs &&
             std::ranges::count(node.published.logs, log.service) == 0;
    });
  };
  return !state.generations.empty() &&
         std::ranges::all_of(state.generations.back().log_groups, [&](const LogGroup& group) {
           return std::ranges::all_of(group.replicas, is_denied);
         });
}

}  // namespace

Result<RegisterValue> choose_forced_value(const std::vector<NodeKnowledge>& nodes) {
  std::vector<Candidate> candidates = list_candidates(nodes);
  CIRRUS_RETURN_IF_ERROR(check_single_instance(candidates));
  if (candidates.empty()) {
    return make_error(ErrorCode::unavailable,
                      "no running node holds a cluster state; name a node that has its old disk");
  }
  const auto is_usable = [&](const Candidate& candidate) {
    return !is_denied_by_logs(candidate.value->state, nodes);
  };

  const auto newest_published = std::ranges::find_if(candidates, [&](const Candidate& candidate) {
    return candidate.is_published && is_usable(candidate);
  });
  if (newest_published != candidates.end()) {
    const RegisterValue& current = *newest_published->value;
    const auto is_abandoned = [&](const Candidate& candidate) {
      return candidate.value->is_abandoned_by(current);
    };
    const bool is_epoch_disputed = std::ranges::any_of(nodes, [&](const NodeKnowledge& node) {
      return contains_node(current.membership.coordinators, node.accepted.node.id) &&
             contradicts_epoch(node.accepted.state, current);
    });
    for (const Candidate& other : candidates) {
      if (!other.is_published || !is_abandoned(other) || !is_usable(other)) continue;
      if (!is_epoch_disputed && current.membership.has_later_epoch(other.value->membership))
        continue;
      return make_error(ErrorCode::history_diverged,
                        "the histories of the nodes {} and {} have forked; stop the nodes of the "
                        "history to abandon",
                        newest_published->holder.to_string(), other.holder.to_string());
    }
    std::erase_if(candidates, is_abandoned);
  }

  // The order alone does not find the newest state, because an earlier forced change may have put a
  // stale state first.
  const ClusterState* state = nullptr;
  for (const Candidate& candidate : candidates) {
    const ClusterState& other = candidate.value->state;
    if (state == nullptr) {
      if (is_usable(candidate)) state = &other;
    } else if (candidate.is_published && get_last_generation(other) > get_last_generation(*state) &&
               !have_histories_forked(other.history, state->history) && is_usable(candidate)) {
      CIRRUS_PROBE("a forced change replaces the stale state of an earlier one");
      state = &other;
    }
  }
  if (state == nullptr) {
    return make_error(
        ErrorCode::unavailable,
        "no log node of generation {} has its log; start the nodes with their "
        "current disks, or else stop every node and restore snapshots of one instant "
        "again, because a node that runs during a restore may overwrite the restored state",
        get_last_generation(candidates.front().value->state));
  }
  RegisterValue value = *candidates.front().value;
  const VoterSet coordinators = value.state.coordinators;
  value.state = *state;
  value.state.coordinators = coordinators;
  value.rejected_timelines.clear();
  for (const Candidate& candidate : candidates) {
    const ClusterState& other = candidate.value->state;
    if (get_last_generation(other) <= get_last_generation(*state) || is_usable(candidate)) continue;
    const Version timeline = other.generations.back().start_version;
    if (std::ranges::count(value.rejected_timelines, timeline) == 0) {
      value.rejected_timelines.push_back(timeline);
    }
  }
  return value;
}

}  // namespace cirrus
