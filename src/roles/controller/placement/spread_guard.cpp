#include "roles/controller/placement/spread_guard.h"

#include <algorithm>

#include "base/probe.h"
#include "cluster/call_set.h"
#include "cluster/placement_policy.h"
#include "protocol/link_messages.h"
#include "protocol/zone_label.h"
#include "roles/controller/failure_detection/heartbeat_delays.h"
#include "rpc/service_ids.h"

namespace cirrus::controller {
namespace {

constexpr size_t kMinOutsideZoneCount = 2;
// Registrations follow the end of a fault, whose heartbeats a new session has not shown.
constexpr Duration kMinSessionAge = 1s;

std::vector<NodeInfo> list_usable_log_nodes(const ControllerContext& context, bool is_alive) {
  const ClusterConfiguration& configuration = context.store.get_state().configuration;
  std::vector<NodeInfo> nodes;
  for (const auto& [id, record] : context.registry.get_records()) {
    if (context.registry.is_alive(record) == is_alive &&
        is_usable_for_log(context.registry, configuration, record)) {
      nodes.push_back(record.report.node);
    }
  }
  return nodes;
}

// A new controller knows the nodes that have never reached it only from the register.
std::vector<NodeInfo> list_absent_log_nodes(const ControllerContext& context) {
  const ClusterState& state = context.store.get_state();
  std::vector<NodeInfo> nodes = list_usable_log_nodes(context, false);
  if (!state.generations.empty()) {
    for (const LogGroup& group : state.generations.back().log_groups) {
      for (const RoleInstance& log : group.replicas) {
        if (context.registry.find_node(log.node.id) == nullptr &&
            !context.registry.is_unreachable(log.node.id) &&
            !state.configuration.is_drained(log.node.id)) {
          nodes.push_back(log.node);
        }
      }
    }
  }
  // Another node answers at the address of a wiped one.
  std::erase_if(nodes,
                [&](const NodeInfo& node) { return context.registry.is_address_shared(node); });
  return nodes;
}

// Returns those of `nodes` that a live coordinator reaches. Fails unless a majority answers.
Task<Result<std::vector<NodeInfo>>> find_running_nodes(ControllerContext context,
                                                       std::vector<NodeInfo> nodes) {
  const PingPeersRequest request{nodes, context.options.link_check_timeout};
  const size_t majority_size = get_majority_size(context.registry.get_coordinators().size());
  CallSet<NodeId, PingPeersReply> calls(context.runtime, 2 * request.timeout);
  for (const NodeInfo& member : context.registry.get_coordinators()) {
    if (!context.registry.is_alive(member.id)) continue;
    const Address& address = context.registry.resolve_address(member);
    calls.add(member.id, context.transport.call({address, kLinkService}, request));
  }
  std::vector<NodeInfo> running_nodes;
  for (size_t reply_count = 0; reply_count < majority_size;) {
    const auto completion = co_await calls.read_next();
    if (!completion.has_value()) {
      co_return make_error(ErrorCode::unavailable, "only {} coordinators are registered and answer",
                           reply_count);
    }
    if (!completion->result.is_ok()) continue;
    ++reply_count;
    std::ranges::copy_if(nodes, std::back_inserter(running_nodes), [&](const NodeInfo& node) {
      return std::ranges::count(completion->result->unreachable_peers, node.id) == 0;
    });
  }
  co_return running_nodes;
}

Task<Status> check_confinement(ControllerContext context, std::string availability_zone) {
  if (context.registry.has_coordinator_majority(availability_zone)) co_return Status();
  Result<std::vector<NodeInfo>> nodes =
      co_await find_running_nodes(context, list_absent_log_nodes(context));
  CIRRUS_CO_RETURN_IF_ERROR(nodes);
  std::ranges::copy(list_usable_log_nodes(context, true), std::back_inserter(*nodes));
  if (must_spread_beyond(context.registry, availability_zone, *nodes)) {
    co_return make_error(ErrorCode::unavailable, "the coordinators reach such nodes");
  }
  CIRRUS_PROBE("the coordinators confirm that a log group cannot spread");
  co_return Status();
}

// Returns those of `nodes` that do not answer the controller, or cannot connect to it.
Task<std::set<NodeId>> find_disconnected_nodes(ControllerContext context,
                                               std::vector<NodeInfo> nodes) {
  const PingPeersRequest request{{context.node}, context.options.link_check_timeout};
  CallSet<NodeId, PingPeersReply> calls(context.runtime, request.timeout);
  for (const NodeInfo& node : nodes) {
    calls.add(node.id, context.transport.call({node.address, kLinkService}, request));
  }
  std::set<NodeId> disconnected_nodes;
  while (const auto completion = co_await calls.read_next()) {
    const auto& [node, reply] = *completion;
    if (!reply.is_ok() || !reply->unreachable_peers.empty()) disconnected_nodes.insert(node);
  }
  co_return disconnected_nodes;
}

bool has_steady_majority(const NodeRegistry& registry, Duration start_time,
                         const std::set<NodeId>& disconnected_nodes) {
  const size_t steady_count =
      std::ranges::count_if(registry.get_coordinators(), [&](const NodeInfo& member) {
        if (!registry.is_alive(member.id) || disconnected_nodes.contains(member.id)) return false;
        const NodeRecord& record = *registry.find_node(member.id);
        return record.registration_time + kMinSessionAge <= start_time &&
               is_punctual(registry, record);
      });
  return steady_count >= get_majority_size(registry.get_coordinators().size());
}

}  // namespace

std::optional<std::string> find_confining_availability_zone(const LogGroup& group) {
  const std::vector<NodeInfo> nodes = list_nodes(group.replicas);
  if (nodes.size() < 2 || count_colocated_members(nodes, nodes.front()) + 1 < nodes.size()) {
    return std::nullopt;
  }
  return nodes.front().availability_zone;
}

bool is_usable_for_log(const NodeRegistry& registry, const ClusterConfiguration& configuration,
                       const NodeRecord& record) {
  const NodeReport& report = record.report;
  return report.capabilities.log && !report.is_stopping && !record.has_lacked_log_space &&
         !registry.is_unreachable(report.node.id) && !configuration.is_drained(report.node.id) &&
         !registry.has_hung_disk(report.node.id);
}

bool must_spread_beyond(const NodeRegistry& registry, const std::string& availability_zone,
                        std::span<const NodeInfo> log_nodes) {
  ZoneViewSet zones;
  for (const NodeInfo& node : log_nodes) {
    if (!is_same_zone_label(node.availability_zone, availability_zone)) zones.insert(node.zone);
  }
  return zones.size() >= kMinOutsideZoneCount &&
         !registry.has_coordinator_majority(availability_zone);
}

Task<Status> check_log_spread(ControllerContext context, std::vector<LogGroup> groups) {
  ZoneSet names;
  for (const LogGroup& group : groups) {
    if (const auto name = find_confining_availability_zone(group)) names.insert(*name);
  }
  for (const std::string& name : names) {
    const Status status = co_await check_confinement(context, name);
    if (status.is_ok()) continue;
    CIRRUS_PROBE("the controller refuses a log group in one availability zone");
    co_return make_error(ErrorCode::unavailable,
                         "log nodes outside availability zone {} to register ({})", name,
                         status.get_error().message);
  }
  co_return Status();
}

Task<> monitor_log_links(ControllerContext context) {
  NodeRegistry& registry = context.registry;
  // Most recoveries end before the first check.
  co_await sleep_for(context.options.link_check_timeout);
  for (std::set<NodeId> previous_nodes;; co_await sleep_for(context.options.tick_interval)) {
    std::vector<NodeInfo> nodes = list_absent_log_nodes(context);
    std::ranges::copy(list_usable_log_nodes(context, true), std::back_inserter(nodes));
    const Duration start_time = registry.get_clock();
    if (list_availability_zones(nodes).size() < 2 ||
        !has_steady_majority(registry, start_time, {})) {
      previous_nodes.clear();
      continue;
    }
    std::ranges::copy(registry.get_coordinators(), std::back_inserter(nodes));
    std::set<NodeId> disconnected_nodes =
        co_await find_disconnected_nodes(context, std::move(nodes));
    if (!has_steady_majority(registry, start_time, disconnected_nodes)) disconnected_nodes.clear();
    for (const NodeId node : disconnected_nodes) {
      if (!previous_nodes.contains(node)) continue;
      CIRRUS_PROBE("a log node is unreachable although the coordinators are not");
      registry.record_unreachable_node(node);
    }
    previous_nodes = std::move(disconnected_nodes);
    if (previous_nodes.empty()) co_await sleep_for(context.options.link_check_timeout);
  }
}

}  // namespace cirrus::controller
