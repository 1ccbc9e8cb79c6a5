#include "roles/controller/recovery/log_fence.h"

#include <algorithm>

#include "protocol/identity_messages.h"
#include "runtime/combinators.h"

namespace cirrus::controller {
namespace {

// Returns whether the node of `log`, which has not known its service, may yet serve it.
Task<bool> check_log_opening(const ControllerContext& context, RoleInstance log) {
  const Result<ReadPublishedValueReply> reply = co_await context.transport.call(
      {log.node.address, kNodeService}, ReadPublishedValueRequest{});
  if (!reply.is_ok()) co_return false;
  if (reply->has_opened_logs) co_return std::ranges::count(reply->logs, log.service) > 0;
  // A node of release 0.2.0, or without the log role, never sets that flag. Every node opens its
  // logs before it registers.
  co_return !context.registry.is_alive(log.node.id);
}

}  // namespace

Version find_committed_version(const NodeRegistry& registry, const Generation& generation) {
  Version version = generation.start_version;
  const auto include_point = [&](const HistoryPoint& point) {
    if (point.timeline != 0 && point.timeline != generation.start_version) return;
    version = std::max(version, point.version);
  };
  for (const auto& [id, record] : registry.get_records()) {
    include_point(record.report.metadata_position);
    if (const auto& storage = record.report.storage) {
      include_point({storage->timeline, storage->committed_version});
    }
  }
  return version;
}

LogFence::LogFence(const ControllerContext& context, const Generation& generation)
    : context_(context), requests_(context.runtime.get_scheduler()) {
  for (const LogGroup& group : generation.log_groups) {
    groups_.emplace_back();
    for (const RoleInstance& log : group.replicas) groups_.back().push_back({.instance = log});
  }
  for (FencedGroup& group : groups_) {
    for (FencedReplica& replica : group) {
      requests_.spawn(fence_replica(replica, context.store.get_membership()));
    }
  }
}

Result<RecoveryPoint> LogFence::choose_point(const RecoveryConditions& conditions) const {
  std::vector<FencedGroup> groups = groups_;
  for (FencedGroup& group : groups) {
    for (FencedReplica& replica : group) {
      replica.has_hung_disk = context_.registry.has_hung_disk(replica.instance.node.id);
      if (may_have_resumed_from_snapshot(replica, group)) replica.reply->has_restarted = true;
    }
  }
  Result<RecoveryPoint> point = choose_recovery_point(groups, conditions);
  if (!point.is_ok()) return point;
  for (const FencedGroup& group : groups) {
    if (!lacks_witness(group)) continue;
    point->is_continuous = false;
    for (const FencedReplica& replica : group) {
      if (!replica.reply.has_value()) point->unproven_logs.push_back(replica.instance.service);
    }
  }
  return point;
}

// Whether a single log decides for `group`, and nothing could show that it has resumed from a
// snapshot. The recovery then proceeds, but as one that may have lost commits.
bool LogFence::lacks_witness(const FencedGroup& group) const {
  const auto has_answered = [](const FencedReplica& log) { return log.reply.has_value(); };
  if (group.size() == 1 || std::ranges::count_if(group, has_answered) != 1) return false;
  const FencedReplica& replica = *std::ranges::find_if(group, has_answered);
  return !replica.reply->has_restarted && !has_witness(replica);
}

// A process of another zone that has outlasted the failure reports a recent committed version. A
// process reports no view until a controller publishes one.
bool LogFence::has_witness(const FencedReplica& replica) const {
  return std::ranges::any_of(context_.registry.get_records(), [&](const auto& entry) {
    const NodeReport& report = entry.second.report;
    return report.view_id != ViewId{} && report.node.zone != replica.instance.node.zone;
  });
}

// A process cannot tell that its machine has resumed from a snapshot of its memory. A recovery must
// trust it to survive the failure of all other zones of its group. It need not if a further zone
// has restarted too, and no process of any other zone has outlasted the failure.
bool LogFence::may_have_resumed_from_snapshot(const FencedReplica& replica,
                                              const FencedGroup& group) const {
  const auto claims_continuity = [](const FencedReplica& log) {
    return log.reply.has_value() && !log.reply->has_restarted;
  };
  if (group.size() == 1 || !claims_continuity(replica)) return false;
  if (std::ranges::count_if(group, claims_continuity) > 1 || has_witness(replica)) return false;
  bool has_further_restart = false;
  for (const auto& [id, record] : context_.registry.get_records()) {
    const NodeReport& report = record.report;
    const bool is_own_zone = report.node.zone == replica.instance.node.zone;
    if (report.view_id == ViewId{} && report.newest_generation != 0) {
      has_further_restart |=
          is_own_zone || std::ranges::none_of(group, [&](const FencedReplica& log) {
            return log.instance.node.zone == report.node.zone;
          });
    }
  }
  return has_further_restart;
}

Version LogFence::find_seen_committed_version() const {
  Version version = 0;
  for (const FencedGroup& group : groups_) {
    for (const FencedReplica& replica : group) {
      if (!replica.reply) continue;
      version = std::max(
          {version, replica.reply->known_committed_version, replica.reply->seen_committed_version});
    }
  }
  return version;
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

// A log whose node knows a later epoch counts as absent, so that superseded coordinators that
// return cannot recover a second cluster from it.
Task<> LogFence::fence_replica(FencedReplica& replica, Membership membership) {
  for (;;) {
    replica.instance.node.address = context_.registry.resolve_address(replica.instance.node);
    auto register_call = context_.transport.call(
        {replica.instance.node.address, kCoordinatorService}, ReadRegisterRequest{});
    Result<FenceReply> reply = co_await context_.transport.call(
        replica.instance.get_endpoint(), FenceRequest{.accepts_damaged_log = true});
    bool is_opening = false;
    if (reply.has_error(ErrorCode::unknown_service)) {
      const Result<ReadRegisterReply> stored = co_await register_call;
      if (stored.is_ok() && stored->node.id == replica.instance.node.id) {
        is_opening = co_await check_log_opening(context_, replica.instance);
      }
    } else if (reply.is_ok()) {
      const Result<ReadRegisterReply> stored = co_await register_call;
      if (!stored.is_ok()) {
        reply = stored.get_error();
      } else if (stored->state.value &&
                 stored->state.value->membership.has_later_epoch(membership)) {
        reply = make_error(ErrorCode::ballot_superseded,
                           "a forced change has superseded membership {}", membership.number);
      }
    }
    replica.is_opening = is_opening;
    context_.nodes_changed.notify_all();
    if (reply.is_ok()) {
      replica.reply = *reply;
      co_return;
    }
    replica.error = reply.get_error();
    // The node may be recruited at once, and the recovery must have heard its log by then.
    co_await race(run_timer(context_.options.fence_retry_interval),
                  wait_for_new_session(replica.instance.node.id));
  }
}

Task<> LogFence::wait_for_new_session(NodeId node) {
  const auto get_session = [&] {
    const NodeRecord* record = context_.registry.find_node(node);
    return record == nullptr ? SessionId{} : record->session;
  };
  const SessionId session = get_session();
  while (get_session() <= session) co_await context_.nodes_changed.wait();
}

}  // namespace cirrus::controller
