#include "roles/controller/failure_detection/log_reachability.h"

#include <algorithm>

#include "cluster/call_set.h"
#include "cluster/link_service.h"

namespace cirrus::controller {

Task<bool> is_cut_off_from_logs(ControllerContext context) {
  const NodeRegistry& registry = context.registry;
  if (context.store.get_state().generations.empty()) co_return false;
  std::vector<NodeInfo> nodes;
  for (const LogGroup& group : context.store.get_state().generations.back().log_groups) {
    for (const RoleInstance& log : group.replicas) {
      if (registry.is_alive(log.node.id))
        nodes.push_back(registry.find_node(log.node.id)->report.node);
    }
  }
  const Duration timeout = context.options.link_check_timeout;
  const PingPeersReply own_pings = co_await ping_peers(context.transport, nodes, timeout);
  std::erase_if(nodes, [&](const NodeInfo& node) {
    return std::ranges::count(own_pings.unreachable_peers, node.id) == 0;
  });
  if (nodes.empty() || own_pings.is_link_busy) co_return false;

  CallSet<NodeId, PingPeersReply> calls(context.runtime, timeout);
  for (const NodeInfo& member : registry.get_coordinators()) {
    if (member.id == context.node.id) continue;
    calls.add(member.id, context.transport.call({member.address, kLinkService},
                                                PingPeersRequest{nodes, timeout}));
  }
  while (const auto completion = co_await calls.read_next()) {
    if (completion->result.is_ok() && completion->result->unreachable_peers.empty()) co_return true;
  }
  co_return false;
}

}  // namespace cirrus::controller
