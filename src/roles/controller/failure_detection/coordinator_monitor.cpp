#include "roles/controller/failure_detection/coordinator_monitor.h"

#include "base/probe.h"
#include "cluster/call_set.h"
#include "protocol/link_messages.h"
#include "rpc/service_ids.h"
#include "runtime/ticks.h"

namespace cirrus::controller {
namespace {

constexpr Duration kProbeInterval = 100ms;

}  // namespace

Task<> monitor_coordinators(ControllerContext context) {
  NodeRegistry& registry = context.registry;
  for (;;) {
    co_await sleep_until_tick(context.runtime, kProbeInterval);
    registry.set_coordinators(context.store.get_state().coordinators);
    const PingPeersRequest request{{context.node}, context.options.link_check_timeout};
    CallSet<NodeId, PingPeersReply> calls(context.runtime, 3 * request.timeout / 2);
    for (const NodeInfo& member : registry.get_coordinators()) {
      if (registry.is_alive(member.id)) continue;
      calls.add(member.id, context.transport.call({member.address, kLinkService}, request));
    }
    while (const auto completion = co_await calls.read_next()) {
      const auto& [member, reply] = *completion;
      if (!reply.is_ok() || reply->unreachable_peers.empty() || reply->is_link_busy) continue;
      CIRRUS_PROBE("a coordinator answers the controller, but cannot connect to it");
      registry.record_cut_off_coordinator(member);
    }
  }
}

}  // namespace cirrus::controller
