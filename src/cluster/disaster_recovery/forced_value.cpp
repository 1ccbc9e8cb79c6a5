#include "cluster/disaster_recovery/forced_value.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/probe.h"

namespace cirrus {
namespace {

// Newest first.
std::vector<const RegisterValue*> list_values(const std::vector<NodeKnowledge>& nodes) {
  std::vector<const RegisterValue*> values;
  for (const auto& [accepted, published, logs] : nodes) {
    if (accepted.state.value) values.push_back(&*accepted.state.value);
    if (published) values.push_back(&*published);
  }
  std::ranges::stable_sort(values, std::greater(), [](const RegisterValue* value) {
    return std::pair(value->get_order(), value->superseded_coordinators.size());
  });
  return values;
}

Status check_single_instance(const std::vector<const RegisterValue*>& values) {
  std::set<uint64_t> instance_ids;
  for (const RegisterValue* value : values) instance_ids.insert(value->state.instance_id);
  if (instance_ids.size() <= 1) return {};
  return make_error(
      ErrorCode::wrong_cluster,
      "the nodes belong to the cluster instances {:x}; stop those of the deleted cluster",
      fmt::join(instance_ids, " and "));
}

Status check_single_history(const std::vector<NodeKnowledge>& nodes) {
  for (const NodeKnowledge& left : nodes) {
    for (const NodeKnowledge& right : nodes) {
      if (!left.published || !right.published ||
          !have_histories_forked(left.published->state.history, right.published->state.history)) {
        continue;
      }
      return make_error(
          ErrorCode::history_diverged,
          "the histories of the nodes {} and {} have forked; stop the nodes of the history to "
          "abandon",
          left.accepted.node.address.to_string(), right.accepted.node.address.to_string());
    }
  }
  return {};
}

bool is_superseded(const NodeKnowledge& node, const std::vector<NodeKnowledge>& nodes) {
  return node.published && std::ranges::any_of(nodes, [&](const NodeKnowledge& other) {
           if (!other.published ||
               other.published->state.instance_id != node.published->state.instance_id)
             return false;
           const IncarnationRelation relation = compare_with_history(
               node.published->state.history.get_position(), other.published->state.history);
           return relation == IncarnationRelation::must_fence ||
                  relation == IncarnationRelation::must_wait;
         });
}

}  // namespace

Result<std::vector<NodeKnowledge>> omit_superseded_nodes(const std::vector<NodeKnowledge>& nodes,
                                                         const VoterSet& coordinators) {
  std::vector<NodeKnowledge> current_nodes;
  for (const NodeKnowledge& node : nodes) {
    if (!is_superseded(node, nodes)) {
      current_nodes.push_back(node);
    } else if (contains_node(coordinators, node.accepted.node.id)) {
      return make_error(ErrorCode::history_diverged,
                        "node {} has missed a restore or a forced command; name other nodes, or "
                        "start it with an empty data directory",
                        node.accepted.node.address.to_string());
    }
  }
  return current_nodes;
}

bool extends_published_values(const History& history, const std::vector<NodeKnowledge>& nodes) {
  return std::ranges::all_of(nodes, [&](const NodeKnowledge& node) {
    return !node.published ||
           may_follow_history(node.published->state.history.get_position(), history);
  });
}

bool is_later_than_snapshots(const ClusterState& state, const std::vector<NodeKnowledge>& nodes) {
  if (!state.history.lineage.has_pending_restore() || state.generations.empty()) return false;
  const auto may_exist = [&](const RoleInstance& log) {
    return std::ranges::any_of(nodes, [&](const NodeKnowledge& node) {
      return node.accepted.node.id == log.node.id &&
             (!node.logs || std::ranges::count(*node.logs, log.service) > 0);
    });
  };
  return std::ranges::none_of(state.generations.back().log_groups, [&](const LogGroup& group) {
    return std::ranges::any_of(group.replicas, may_exist);
  });
}

Result<RegisterValue> choose_forced_value(const std::vector<NodeKnowledge>& nodes) {
  const std::vector<const RegisterValue*> values = list_values(nodes);
  CIRRUS_RETURN_IF_ERROR(check_single_instance(values));
  CIRRUS_RETURN_IF_ERROR(check_single_history(nodes));
  // An earlier forced change may have put a stale state first.
  const auto is_current = [&](const RegisterValue* value) {
    return extends_published_values(value->state.history, nodes);
  };
  auto current = std::ranges::find_if(values, [&](const RegisterValue* value) {
    return is_current(value) && !is_later_than_snapshots(value->state, nodes);
  });
  if (current == values.end()) current = std::ranges::find_if(values, is_current);
  if (current == values.end()) {
    return make_error(ErrorCode::unavailable,
                      "no running node holds a cluster state; name a node that has its old disk");
  }
  if (current != values.begin()) {
    CIRRUS_PROBE("a forced change replaces the stale state of an earlier one");
  }
  RegisterValue value = *values.front();
  value.state = (*current)->state;
  value.state.replace_coordinators(values.front()->state.coordinators);
  return value;
}

}  // namespace cirrus
