#include "roles/controller/failure_detection/recruit_monitor.h"

#include "cluster/link_service.h"
#include "runtime/ticks.h"

namespace cirrus::controller {
namespace {

constexpr Duration kPingInterval = 1s;

}  // namespace

Task<> monitor_recruits(ControllerContext context) {
  NodeRegistry& registry = context.registry;
  for (;;) {
    co_await sleep_until_tick(context.runtime, kPingInterval);
    std::vector<NodeInfo> nodes;
    for (const auto& [id, record] : registry.get_records()) {
      const NodeCapabilities& capabilities = record.report.capabilities;
      if (registry.is_alive(record) && (capabilities.log || capabilities.stateless))
        nodes.push_back(record.report.node);
    }
    const PingPeersReply reply =
        co_await ping_peers(context.transport, nodes, context.options.max_failure_timeout);
    if (!reply.is_link_busy) registry.set_unanswering_nodes(reply.unreachable_peers);
  }
}

}  // namespace cirrus::controller
