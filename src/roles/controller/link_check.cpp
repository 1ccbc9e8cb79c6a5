#include "roles/controller/link_check.h"

#include <map>

#include "cluster/health_reporter.h"
#include "protocol/link_messages.h"

namespace cirrus::controller {
namespace {

// A commit proxy talks to every other role, and every role to the sequencer.
std::map<NodeInfo, std::set<NodeInfo>> list_needed_peers(const GenerationRoles& roles) {
  const TransactionRoles& transaction_roles = roles.transaction_roles;
  std::map<NodeInfo, std::set<NodeInfo>> peers;
  for (const PlacedRole& role : list_roles(roles.log_groups, transaction_roles)) {
    peers[role.instance.node].insert(transaction_roles.sequencer.node);
    if (role.kind == RoleKind::commit_proxy) continue;
    for (const RoleInstance& proxy : transaction_roles.commit_proxies) {
      peers[proxy.node].insert(role.instance.node);
    }
  }
  return peers;
}

}  // namespace

std::set<NodeId> assign_blame(const BrokenLinks& links, bool should_blame_both) {
  std::map<NodeId, size_t> degrees;
  for (const auto& [node, peer] : links) {
    ++degrees[node];
    ++degrees[peer];
  }
  std::set<NodeId> blamed_nodes;
  for (const auto& [node, peer] : links) {
    if (degrees[peer] >= degrees[node]) blamed_nodes.insert(peer);
    if (degrees[node] > degrees[peer] || (should_blame_both && degrees[node] == degrees[peer])) {
      blamed_nodes.insert(node);
    }
  }
  return blamed_nodes;
}

Task<LinkCheck> check_links(rpc::Transport& transport, GenerationRoles roles, Duration timeout) {
  std::vector<std::pair<NodeId, rpc::Call<PingPeersReply>>> calls;
  for (const auto& [node, peers] : list_needed_peers(roles)) {
    const PingPeersRequest request{{peers.begin(), peers.end()}, timeout};
    calls.emplace_back(node.id, transport.call({node.address, kLinkService}, request));
  }

  const Instant deadline = transport.get_runtime().get_time() + timeout * 3 / 2;
  std::set<NodeId> silent_nodes;
  BrokenLinks links;
  bool may_be_overloaded = false;
  for (auto& [node, call] : calls) {
    const Duration remaining = std::max(deadline - transport.get_runtime().get_time(), Duration());
    const Result<PingPeersReply> reply = co_await call.get_result(remaining);
    if (reply.is_ok()) {
      for (const NodeId peer : reply->unreachable_peers) links.emplace(node, peer);
      may_be_overloaded |= reply->is_link_busy && !reply->unreachable_peers.empty();
    } else if (is_connection_error(reply.get_error())) {
      silent_nodes.insert(node);
    }
  }
  co_return LinkCheck{silent_nodes.empty() ? assign_blame(links, true) : silent_nodes,
                      may_be_overloaded};
}

}  // namespace cirrus::controller
