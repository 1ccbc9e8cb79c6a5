#include "roles/controller/failure_detection/link_check.h"

#include "cluster/call_set.h"
#include "cluster/link_service.h"
#include "cluster/status/health_reporter.h"
#include "protocol/zone_label.h"

namespace cirrus::controller {
namespace {

// One zone for each end of a broken link, and one that has neither.
constexpr size_t kWitnessZoneCount = 3;

// Makes one node in each of a few zones ping all `nodes`. If the caller's machine has all roles
// that need a node, only such a witness can show that the node is running.
std::vector<rpc::Call<PingPeersReply>> start_witness_pings(rpc::Transport& transport,
                                                           const std::vector<NodeInfo>& nodes,
                                                           Duration timeout, bool is_padded) {
  ZoneViewSet zones;
  std::vector<rpc::Call<PingPeersReply>> calls;
  for (const NodeInfo& node : nodes) {
    if (zones.size() == kWitnessZoneCount || !zones.insert(node.zone).second) continue;
    calls.push_back(
        transport.call({node.address, kLinkService}, PingPeersRequest{nodes, timeout, is_padded}));
  }
  return calls;
}

bool has_reached_all_peers(rpc::Call<PingPeersReply>& call) {
  if (!call.is_ready()) return false;
  const Result<PingPeersReply> reply = call.take_result();
  return reply.is_ok() && reply->unreachable_peers.empty();
}

// Sets the fields that follow from `silent_nodes` and `broken_links`.
void derive_verdict(const NeededLinks& links, LinkCheck& check) {
  std::vector<NodeInfo> nodes;
  for (const auto& [node, peers] : links) {
    if (check.silent_nodes.contains(node.id)) nodes.push_back(node);
  }
  check.silent_availability_zones = list_availability_zones(nodes);
  check.is_caller_suspect = list_zones(nodes).size() > 1;
  check.blamed_nodes =
      check.silent_nodes.empty() ? assign_blame(check.broken_links, true) : check.silent_nodes;
}

}  // namespace

// The sequencer and every other role call each other, and a proxy also calls the logs.
NeededLinks list_needed_links(const GenerationRoles& roles,
                              std::span<const RoleInstance> read_version_proxies) {
  std::vector<PlacedRole> placed_roles = list_roles(roles.log_groups, roles.transaction_roles);
  for (const RoleInstance& proxy : read_version_proxies) {
    placed_roles.push_back({RoleKind::read_version_proxy, proxy});
  }
  const NodeInfo& sequencer = roles.transaction_roles.sequencer.node;
  NeededLinks links;
  for (const auto& [kind, instance] : placed_roles) {
    links[instance.node].insert(sequencer);
    links[sequencer].insert(instance.node);
    if (kind != RoleKind::commit_proxy && kind != RoleKind::read_version_proxy) continue;
    for (const LogGroup& group : roles.log_groups) {
      for (const RoleInstance& log : group.replicas) links[instance.node].insert(log.node);
    }
  }
  return links;
}

std::set<NodeId> assign_blame(const BrokenLinks& links, bool should_blame_both) {
  ZoneMap<ZoneViewSet> unreachable_zones;
  for (const auto& [node, peer] : links) {
    unreachable_zones[node.zone].insert(peer.zone);
    unreachable_zones[peer.zone].insert(node.zone);
  }
  std::set<NodeId> blamed_nodes;
  for (const auto& [node, peer] : links) {
    const auto order = unreachable_zones[node.zone].size() <=> unreachable_zones[peer.zone].size();
    if (order <= 0) blamed_nodes.insert(peer.id);
    if (order > 0 || (order == 0 && should_blame_both)) blamed_nodes.insert(node.id);
  }
  return blamed_nodes;
}

Task<LinkCheck> check_links(rpc::Transport& transport, NeededLinks links, Duration timeout,
                            bool is_padded) {
  std::vector<NodeInfo> nodes;
  std::vector<rpc::Call<PingPeersReply>> calls;
  for (const auto& [node, peers] : links) {
    nodes.push_back(node);
    calls.push_back(
        transport.call({node.address, kLinkService},
                       PingPeersRequest{{peers.begin(), peers.end()}, timeout, is_padded}));
  }
  std::vector<rpc::Call<PingPeersReply>> witness_calls =
      start_witness_pings(transport, nodes, timeout, is_padded);

  // The caller's own pings tell a silent node from one that is still waiting for a peer.
  const PingPeersReply own_pings = co_await ping_peers(transport, nodes, timeout, is_padded);
  LinkCheck check;
  check.silent_nodes.insert(own_pings.unreachable_peers.begin(), own_pings.unreachable_peers.end());
  check.is_caller_cut_off =
      !check.silent_nodes.empty() && std::ranges::any_of(witness_calls, has_reached_all_peers);
  CallSet<NodeInfo, PingPeersReply> reports(transport.get_runtime(), timeout * 3 / 2);
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (check.silent_nodes.contains(nodes[index].id)) continue;
    reports.add(nodes[index], std::move(calls[index]));
  }
  while (const auto report = co_await reports.read_next()) {
    const auto& [node, reply] = *report;
    if (!reply.is_ok()) {
      if (is_connection_error(reply.get_error())) check.silent_nodes.insert(node.id);
      continue;
    }
    check.may_be_overloaded |= reply->is_link_busy;
    for (const NodeInfo& peer : links.at(node)) {
      if (std::ranges::count(reply->unreachable_peers, peer.id) > 0) {
        check.broken_links.emplace(node, peer);
      } else {
        check.reached_nodes.insert(peer.id);
        check.is_caller_cut_off |= std::ranges::count(own_pings.unreachable_peers, peer.id) > 0;
      }
    }
  }
  derive_verdict(links, check);
  co_return check;
}

void excuse_reached_nodes(const GenerationRoles& roles, const NeededLinks& links,
                          LinkCheck& check) {
  const NeededLinks generation_links = list_needed_links(roles);
  for (const auto& [node, peer] : check.broken_links) {
    const auto entry = generation_links.find(node);
    if (entry != generation_links.end() && entry->second.contains(peer)) return;
  }
  for (const auto& [node, peers] : generation_links) {
    if (check.reached_nodes.contains(node.id)) check.silent_nodes.erase(node.id);
  }
  derive_verdict(links, check);
}

}  // namespace cirrus::controller
