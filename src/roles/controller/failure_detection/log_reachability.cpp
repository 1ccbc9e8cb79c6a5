#include "roles/controller/failure_detection/log_reachability.h"

#include <algorithm>

#include "cluster/call_set.h"
#include "cluster/link_service.h"
#include "cluster/placement_policy.h"

namespace cirrus::controller {
namespace {

// A controller has the register's list only after its first claim.
std::vector<NodeInfo> list_coordinators(const NodeRegistry& registry) {
  std::vector<NodeInfo> nodes = registry.get_coordinators();
  if (!nodes.empty()) return nodes;
  for (const auto& [id, record] : registry.get_records()) {
    if (std::ranges::count(record.report.roles, RoleKind::coordinator, &RoleHealth::kind) > 0)
      nodes.push_back(record.report.node);
  }
  return nodes;
}

Task<bool> is_cut_off_from(ControllerContext context, std::vector<NodeInfo> nodes) {
  const NodeRegistry& registry = context.registry;
  std::erase_if(nodes, [&](const NodeInfo& node) { return !registry.is_alive(node.id); });
  for (NodeInfo& node : nodes) node = registry.find_node(node.id)->report.node;
  const Duration timeout = context.options.link_check_timeout;
  const PingPeersReply own_pings = co_await ping_peers(context.transport, nodes, timeout);
  std::erase_if(nodes, [&](const NodeInfo& node) {
    return std::ranges::count(own_pings.unreachable_peers, node.id) == 0;
  });
  if (nodes.empty() || own_pings.is_link_busy) co_return false;

  CallSet<NodeId, PingPeersReply> calls(context.runtime, timeout);
  for (const NodeInfo& member : list_coordinators(registry)) {
    if (member.id == context.node.id) continue;
    calls.add(member.id, context.transport.call({member.address, kLinkService},
                                                PingPeersRequest{nodes, timeout}));
  }
  while (const auto completion = co_await calls.read_next()) {
    if (completion->result.is_ok() && completion->result->unreachable_peers.empty()) co_return true;
  }
  co_return false;
}

}  // namespace

Task<bool> is_cut_off_from_logs(ControllerContext context) {
  std::vector<NodeInfo> nodes;
  if (const ClusterState& state = context.store.get_state(); !state.generations.empty()) {
    for (const LogGroup& group : state.generations.back().log_groups)
      std::ranges::copy(list_nodes(group.replicas), std::back_inserter(nodes));
  }
  return is_cut_off_from(context, std::move(nodes));
}

Task<bool> is_cut_off_from_coordinators(ControllerContext context) {
  return is_cut_off_from(context, list_coordinators(context.registry));
}

}  // namespace cirrus::controller
