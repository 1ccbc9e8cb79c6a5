#include "roles/controller/failure_detection/recruit_monitor.h"

#include "cluster/call_set.h"
#include "cluster/link_service.h"
#include "runtime/ticks.h"

namespace cirrus::controller {
namespace {

constexpr Duration kPingInterval = 1s;
// Until then, a connection to the node may still be in the backoff of the fault that has just
// ended.
constexpr Duration kMinSessionAge = 2s;

// Returns those of `nodes` with which a padded ping fails in either direction.
Task<std::vector<NodeId>> find_broken_links(ControllerContext context,
                                            std::vector<NodeInfo> nodes) {
  const PingPeersRequest request{{context.node}, context.options.max_failure_timeout, true};
  CallSet<NodeId, PingPeersReply> calls(context.runtime, 2 * request.timeout);
  for (const NodeInfo& node : nodes) {
    calls.add(node.id, context.transport.call({node.address, kLinkService}, request));
  }
  PingPeersReply own_pings =
      co_await ping_peers(context.transport, nodes, request.timeout, request.is_padded);
  std::vector<NodeId> failed_nodes;
  if (!own_pings.is_link_busy) failed_nodes = std::move(own_pings.unreachable_peers);
  while (const auto completion = co_await calls.read_next()) {
    const auto& [node, reply] = *completion;
    if (reply.is_ok() && !reply->unreachable_peers.empty() && !reply->is_link_busy)
      failed_nodes.push_back(node);
  }
  co_return failed_nodes;
}

}  // namespace

Task<> monitor_recruits(ControllerContext context) {
  NodeRegistry& registry = context.registry;
  for (;;) {
    co_await sleep_until_tick(context.runtime, kPingInterval);
    std::vector<NodeInfo> nodes;
    for (const auto& [id, record] : registry.get_records()) {
      const NodeCapabilities& capabilities = record.report.capabilities;
      if (registry.is_alive(record) && (capabilities.log || capabilities.stateless) &&
          registry.get_clock() - record.registration_time >= kMinSessionAge) {
        nodes.push_back(record.report.node);
      }
    }
    const std::vector<NodeId> failed_nodes = co_await find_broken_links(context, std::move(nodes));
    for (const NodeId node : failed_nodes) registry.record_failed_ping(node);
  }
}

}  // namespace cirrus::controller
