#include "roles/controller/log_fence.h"

#include <algorithm>

namespace cirrus::controller {

LogFence::LogFence(const ControllerContext& context, const Generation& generation)
    : context_(context), requests_(context.runtime.get_scheduler()) {
  for (const LogGroup& group : generation.log_groups) {
    groups_.emplace_back();
    for (const RoleInstance& log : group.replicas) groups_.back().push_back({.instance = log});
  }
  for (FencedGroup& group : groups_) {
    for (FencedReplica& replica : group) requests_.spawn(fence_replica(replica));
  }
}

// An idle log on a hung disk can answer the fence, but cannot supply the tail. Its reply is
// therefore a last resort.
Result<RecoveryPoint> LogFence::choose_point(const RecoveryConditions& conditions) const {
  std::vector<FencedGroup> responsive_groups = groups_;
  for (FencedGroup& group : responsive_groups) {
    for (FencedReplica& replica : group) {
      if (context_.registry.has_hung_disk(replica.instance.node.id)) replica.reply.reset();
    }
  }
  Result<RecoveryPoint> point = choose_recovery_point(responsive_groups, conditions);
  const bool is_lossless = point.is_ok() && point->last_surviving_versions.empty();
  if (is_lossless || !conditions.has_restart_wait_ended) return point;
  return choose_recovery_point(groups_, conditions);
}

bool LogFence::is_live_log_pending() const {
  const NodeRegistry& registry = context_.registry;
  return std::ranges::any_of(groups_, [&](const FencedGroup& group) {
    return std::ranges::any_of(group, [&](const FencedReplica& replica) {
      const NodeRecord* record = registry.find_node(replica.instance.node.id);
      return !replica.reply && !replica.error && record != nullptr && registry.is_alive(*record) &&
             registry.get_link_faults(*record).count == 0;
    });
  });
}

// A node registers only after it has opened its logs.
bool LogFence::has_live_node_at(const Address& address) const {
  return std::ranges::any_of(context_.registry.get_records(), [&](const auto& entry) {
    return entry.second.report.node.address == address && context_.registry.is_alive(entry.first);
  });
}

Task<> LogFence::fence_replica(FencedReplica& replica) {
  for (;;) {
    replica.instance.node.address = context_.registry.resolve_address(replica.instance.node);
    const Result<FenceReply> reply =
        co_await context_.transport.call(replica.instance.get_endpoint(), FenceRequest{});
    context_.nodes_changed.notify_all();
    if (reply.is_ok()) {
      replica.reply = *reply;
      co_return;
    }
    replica.error = reply.get_error();
    replica.is_gone = reply.has_error(ErrorCode::unknown_service) &&
                      has_live_node_at(replica.instance.node.address);
    co_await sleep_for(context_.options.fence_retry_interval);
  }
}

}  // namespace cirrus::controller
