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
  // A node without the log role never sets that flag. Every node opens its logs before it
  // registers.
  co_return !context.registry.is_alive(log.node.id);
}

// If one log has decided for `group` after a forced change of the coordinators, an absent log that
// returns with later records must keep them.
void record_unproven_logs(const FencedGroup& group, RecoveryPoint& point) {
  const auto has_answered = [](const FencedReplica& log) { return log.reply.has_value(); };
  if (std::ranges::count_if(group, has_answered) != 1) return;
  point.is_continuous = false;
  for (const FencedReplica& replica : group) {
    if (!has_answered(replica)) point.unproven_logs.push_back(replica.instance.service);
  }
}

}  // namespace

LogFence::LogFence(const ControllerContext& context, const Generation& generation,
                   const TailSourceFailures& source_failures)
    : context_(context),
      witnesses_(context, generation, groups_),
      requests_(context.runtime.get_scheduler()) {
  for (const LogGroup& group : generation.log_groups) {
    groups_.emplace_back();
    for (const RoleInstance& log : group.replicas) {
      groups_.back().push_back(
          {.instance = log,
           .has_failed_as_source = source_failures.has_failed(log.service),
           .is_abandoned = std::ranges::count(group.abandoned_replicas, log.service) > 0});
    }
  }
  for (FencedGroup& group : groups_) {
    for (FencedReplica& replica : group) {
      requests_.spawn(fence_replica(replica, context.store.get_membership()));
    }
  }
}

Result<RecoveryPoint> LogFence::choose_point(const RecoveryConditions& conditions) const {
  const ZoneEvidence evidence = witnesses_.collect_zone_evidence();
  std::vector<FencedGroup> groups = groups_;
  for (FencedGroup& group : groups) {
    for (FencedReplica& replica : group) {
      replica.has_hung_disk = context_.registry.has_hung_disk(replica.instance.node.id);
    }
    mark_unconfirmed_replica(group, evidence);
  }
  Result<RecoveryPoint> point = choose_recovery_point(groups, conditions);
  if (!point.is_ok()) return point;
  for (const FencedGroup& group : groups) {
    if (lacks_witness(group, evidence)) record_unproven_logs(group, *point);
  }
  return point;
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

bool LogFence::has_group_without(Version version) const {
  return std::ranges::any_of(groups_, [&](const FencedGroup& group) {
    std::optional<Version> last_version;
    for (const FencedReplica& replica : group) {
      if (replica.reply) last_version = std::max(last_version, {replica.reply->durable_version});
    }
    return last_version.value_or(version) < version;
  });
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

Task<> LogFence::wait_for_replies() const {
  const ControllerOptions& options = context_.options;
  const auto get_age = [this] { return context_.runtime.get_time() - start_time_; };
  if (get_age() < options.restarted_log_wait) {
    co_await sleep_for(options.restarted_log_wait - get_age());
  }
  const auto has_all_commits = [this] {
    const Result<RecoveryPoint> point = choose_point({.has_restart_wait_ended = true});
    return point.is_ok() && point->is_continuous && !point->may_lack_commits;
  };
  while (is_live_log_pending() && !has_all_commits() && get_age() < options.phase_timeout) {
    co_await context_.nodes_changed.wait();
  }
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
      if (!reply->is_verification_pending) co_return;
    } else {
      replica.error = reply.get_error();
    }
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
