#include "roles/controller/disaster_recovery/inventory_collector.h"

#include <algorithm>

#include "base/probe.h"
#include "cluster/disaster_recovery/inventory_requests.h"
#include "cluster/disaster_recovery/returned_logs.h"
#include "cluster/disaster_recovery/stream_scanner.h"
#include "cluster/storage_opening.h"
#include "cluster/streams/stream_cursor.h"
#include "protocol/metadata_snapshot.h"
#include "protocol/mutation.h"
#include "roles/controller/disaster_recovery/lost_logs.h"
#include "roles/controller/disaster_recovery/running_nodes.h"
#include "roles/controller/state_changes.h"
#include "runtime/combinators.h"

namespace cirrus::controller {
namespace {

constexpr Duration kLogProbeTimeout = 2s;
constexpr Duration kDurabilityPollInterval = 50ms;

// Returns the last version that is committed, or that lost or old logs may have acknowledged.
// Storage nodes trail the logs, so what they have seen is no bound for an omitted group.
Version find_suspected_version(const ControllerContext& context, const LogFence& fence,
                               const RecoveryPoint& point) {
  // Only running processes or a majority of the logs can vouch for the age of a restarted log.
  const bool is_age_unknown = !point.has_intact_majorities &&
                              fence.get_witnesses().collect_zone_evidence().witness_zones.empty();
  if (is_age_unknown || !point.has_intact_replicas) return point.max_acknowledged_version;
  if (!point.may_lack_commits) return 0;
  Version seen_version = std::ranges::max(point.group_versions);
  for (const auto& [index, applied_version] : find_applied_versions(context)) {
    seen_version = std::max(seen_version, applied_version);
  }
  return std::min(point.max_acknowledged_version, seen_version);
}

// Returns the ranges that the controls of `batch` create, in key order.
std::vector<HeldRange> list_created_ranges(const StreamBatch& batch) {
  std::vector<HeldRange> ranges;
  for (const StreamEntry& entry : batch.entries) {
    for (MutationList::Iterator mutation(entry.payload); mutation != std::default_sentinel;
         ++mutation) {
      if (mutation->type != MutationType::control) continue;
      const Result<TeamControl> control = deserialize<TeamControl>(mutation->value);
      if (control.is_ok() && control->kind == TeamControl::Kind::create_range)
        ranges.push_back({control->range, true, true});
    }
  }
  std::ranges::sort(ranges, {}, &HeldRange::range);
  return ranges;
}

class InventoryCollector {
 public:
  InventoryCollector(const ControllerContext& context, ClusterState state)
      : context_(context),
        inventory_{.stored_state = context.store.get_state(), .recovered_state = std::move(state)} {
  }

  void end_generation(const LogFence& fence, const RecoveryPoint& point) {
    recovery_version_ = point.recovery_version;
    Generation& generation = state_.generations.back();
    record_lost_versions(point, generation);
    record_forced_versions(point, generation);
    const Version committed_version = std::max(
        find_committed_version(context_.registry, generation), fence.find_seen_committed_version());
    const bool has_known_loss = committed_version > std::ranges::min(point.group_versions);
    inventory_.generation_end = {
        committed_version,
        std::max(has_known_loss ? committed_version : 0,
                 find_suspected_version(context_, fence, point)),
        point.is_continuous ? point.recovery_version : point.max_acknowledged_version};
    // The snapshots of a marked restore are staggered, so their marks may exceed complete logs.
    if (!state_.history.lineage.has_pending_restore())
      inventory_.generation_end->marked_version =
          find_marked_version(context_.registry, generation);
  }

  Task<RecoveryPlan> make_plan() {
    // A recovery may have written a later generation while the logs of this one were fenced.
    const GenerationId generation = state_.generations.back().id;
    Status status = make_error(ErrorCode::unavailable, "the end of a recovery");
    if (generation == inventory_.stored_state.generations.back().id)
      status = co_await collect_inventory();
    if (status.is_ok()) co_return make_recovery_plan(std::move(inventory_));
    co_return RecoveryPlan{.generation = generation, .waiting_for = status.get_error().message};
  }

 private:
  // The message of an error completes the phrase "waiting for".
  Task<Status> collect_inventory() {
    Status status = co_await collect_copies();
    CIRRUS_CO_RETURN_IF_ERROR(status);
    append_forced_generation(recovery_version_.value_or(find_last_seen_version()));
    status = co_await avoid_metadata_reset(context_, state_);
    CIRRUS_CO_RETURN_IF_ERROR(status);
    ViewHolder views;
    views.update({.state = make_state_with_running_logs()});
    status = co_await read_metadata(views);
    CIRRUS_CO_RETURN_IF_ERROR(status);
    TaskGroup probes(context_.runtime.get_scheduler());
    for (auto& [node, copy] : inventory_.copies) {
      probes.spawn(find_obstacle(views, node));
      if (!copy.description.ranges.empty()) continue;
      probes.spawn(race(read_first_ranges(views, copy.description), wait_for_probe_timeout()));
    }
    co_await probes.join();
    if (may_need_former_copies(inventory_))
      status = co_await fetch_former_copies(context_.transport, inventory_.copies);
    CIRRUS_CO_RETURN_IF_ERROR(status);
    Result<StreamScans> scans =
        co_await scan_streams(context_.transport, views, plan_stream_scans(inventory_));
    CIRRUS_CO_RETURN_IF_ERROR(scans);
    inventory_.stream_scans = *std::move(scans);
    std::vector<Address> nodes;
    for (const auto& [id, record] : context_.registry.get_records()) {
      if (is_running(context_.registry, id)) nodes.push_back(record.report.node.address);
    }
    co_return co_await fetch_known_tenants(context_.transport, nodes,
                                           make_tenant_request(inventory_.metadata),
                                           inventory_.known_tenants);
  }

  Task<Status> collect_copies() {
    if (const std::optional<Address> node = context_.registry.find_opening_node()) {
      CIRRUS_PROBE("a plan waits for a node that opens its storage");
      co_return Error{ErrorCode::unavailable, describe_opening_wait(*node)};
    }
    inventory_.copies = list_storage_nodes(context_.registry);
    for (const auto& [node, copy] : inventory_.copies) {
      inventory_.applied_versions[node] =
          context_.registry.find_node(node)->report.storage->applied_version;
    }
    co_return co_await fetch_copy_descriptions(context_.transport, inventory_.copies, {});
  }

  // Stands for the recovery version while the generation runs.
  Version find_last_seen_version() const {
    const Version start_version = state_.generations.back().start_version;
    Version version = start_version;
    for (const auto& [node, copy] : inventory_.copies) {
      const HistoryPoint& point = copy.description.point;
      if (point.timeline == start_version) version = std::max(version, point.version);
    }
    return std::max(version, context_.metadata.get_position());
  }

  void append_forced_generation(Version version) {
    const Version start_version = draw_start_version(version, state_.limits, RecoveryKind::forced,
                                                     context_.runtime.get_random());
    const Generation& last = state_.generations.back();
    Generation next{last.id + 1, version, version, start_version, {}};
    // The other fields of a group describe the end of its generation.
    for (const LogGroup& group : last.log_groups) next.log_groups.push_back({group.replicas});
    state_.recovery_plan = {.base_version = find_base_version(state_)};
    append_generation(state_, std::move(next), RecoveryKind::forced);
    update_addresses(state_, context_.registry);
  }

  // Omits the failed replicas of groups that have a running one, so that no cursor waits for them.
  ClusterState make_state_with_running_logs() const {
    const auto has_failed = [this](const RoleInstance& log) {
      return !is_running(context_.registry, log.node.id);
    };
    ClusterState state = state_;
    for (Generation& generation : state.generations) {
      for (LogGroup& group : generation.log_groups) {
        if (!std::ranges::all_of(group.replicas, has_failed))
          std::erase_if(group.replicas, has_failed);
      }
    }
    return state;
  }

  Task<Status> read_metadata(ViewHolder& views) {
    const Generation& generation = state_.generations.back();
    if (generation.resets_metadata) {
      inventory_.metadata =
          make_reset_snapshot(generation.recovery_version, generation.start_version).metadata;
      co_return Status();
    }
    MetadataFollower follower(context_.transport, views, generation.begin_version);
    for (uint64_t batch_count = 0;; batch_count = follower.get_batch_count()) {
      const bool has_metadata = co_await follower.wait_for_position(generation.begin_version,
                                                                    context_.options.phase_timeout);
      if (has_metadata) break;
      if (follower.get_batch_count() == batch_count)
        co_return make_missing_metadata_error(follower.get_position());
    }
    inventory_.metadata = follower.get_metadata();
    co_return Status();
  }

  // Asks the logs of each generation for the first batch that the copy of `node` would read there.
  Task<> find_obstacle(ViewHolder& views, NodeId node) {
    const CopyDescription& copy = inventory_.copies.at(node).description;
    for (const Version position : list_replay_positions(state_, copy)) {
      const bool is_readable = co_await probe_position(views, node, position);
      if (!is_readable) co_return;
    }
    // An earlier plan has cut the copy off. This plan's newest version is yet unknown.
    const ClusterState& state = views.get()->state;
    std::optional<UnappliedFork> fork = find_unapplied_fork(state, copy.team);
    if (!fork.has_value() || !copy.is_replayable) co_return;
    fork->newest_version = fork->log_version;
    if (!fork->continues_copy(copy.point)) co_return;
    ViewHolder returned_logs;
    returned_logs.update(make_view_of_returned_logs(state, *fork));
    co_await probe_position(returned_logs, node, copy.point.version);
  }

  // Records an obstacle, and returns false, unless a log continues the copy after `position`.
  Task<bool> probe_position(ViewHolder& views, NodeId node, Version position) {
    const TeamId team = inventory_.copies.at(node).description.team;
    std::optional<Status> status;
    co_await race(store_result(read_batch(views, team, position), status),
                  wait_for_probe_timeout());
    if (status.has_value()) last_probe_answer_time_ = context_.runtime.get_time();
    if (status.has_value() && status->is_ok()) co_return true;
    inventory_.obstacles[node] = {position, status.has_value()};
    co_return false;
  }

  // The probes of all copies share the logs' disks, so none times out while others get answers.
  Task<> wait_for_probe_timeout() const {
    co_await sleep_for(kLogProbeTimeout);
    while (last_probe_answer_time_ + kLogProbeTimeout > context_.runtime.get_time())
      co_await sleep_for(last_probe_answer_time_ + kLogProbeTimeout - context_.runtime.get_time());
  }

  // A copy that has yet to persist its team's first ranges receives them from the stream again.
  Task<> read_first_ranges(ViewHolder& views, CopyDescription& copy) const {
    if (list_replay_positions(state_, copy).empty()) co_return;
    const Version end_version = state_.history.timelines.back().get_fork_version(copy.team);
    StreamCursor cursor(context_.transport, views, copy.team, copy.point.version, {});
    while (true) {
      const Result<CursorBatch> next = co_await cursor.read_next();
      if (!next.is_ok()) co_return;
      copy.ranges = list_created_ranges(next->batch);
      if (!copy.ranges.empty() || next->batch.end_version >= end_version) co_return;
    }
  }

  // Fails only with stream_trimmed, because the view never changes.
  Task<Status> read_batch(ViewHolder& views, StreamId stream, Version position) const {
    StreamCursor cursor(context_.transport, views, stream, position, {});
    while (true) {
      const Result<CursorBatch> next = co_await cursor.read_next();
      if (!next.is_ok() || next->batch.end_version > position) co_return next.to_status();
    }
  }

  ControllerContext context_;
  RecoveryInventory inventory_;
  ClusterState& state_ = inventory_.recovered_state;
  std::optional<Version> recovery_version_;  // Unset while the generation runs.
  Instant last_probe_answer_time_ = Instant::min();
};

}  // namespace

Task<Result<EarlierLogs>> collect_earlier_logs(ControllerContext context,
                                               bool may_omit_log_groups) {
  ClusterState state = context.store.get_state();
  const Result<Version> tail_version =
      co_await record_lost_earlier_logs(context, state, may_omit_log_groups);
  CIRRUS_CO_RETURN_IF_ERROR(tail_version);
  const Status status = co_await reinstate_retired_generations(context, state);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return EarlierLogs{std::move(state), *tail_version};
}

Task<Result<RecoveryPlan>> plan_recovery(ControllerContext context, bool has_generation_ended,
                                         bool may_omit_log_groups) {
  Result<EarlierLogs> logs = co_await collect_earlier_logs(context, may_omit_log_groups);
  CIRRUS_CO_RETURN_IF_ERROR(logs);
  if (!has_generation_ended) {
    InventoryCollector collector(context, std::move(logs->state));
    co_return co_await collector.make_plan();
  }
  Generation& generation = logs->state.generations.back();
  const LogFence fence(context, generation);
  co_await fence.wait_for_replies();
  const Result<RecoveryPoint> point =
      fence.choose_point({.known_committed_version = generation.start_version,
                          .has_restart_wait_ended = true,
                          .may_use_minority = true,
                          .may_omit_groups = may_omit_log_groups,
                          .applied_versions = find_applied_versions(context)});
  CIRRUS_CO_RETURN_IF_ERROR(point);
  use_tail_of_predecessor(*point, logs->tail_version, generation);
  co_return co_await plan_recovery_at(context, logs->state, fence, *point);
}

Task<RecoveryPlan> plan_recovery_at(ControllerContext context, ClusterState state,
                                    const LogFence& fence, RecoveryPoint point) {
  InventoryCollector collector(context, std::move(state));
  collector.end_generation(fence, point);
  co_return co_await collector.make_plan();
}

Task<Status> persist_copies(ControllerContext context, Version newest_version) {
  const Version timeline = context.store.get_state().generations.back().start_version;
  const DescribeCopyRequest request{.should_persist = true,
                                    .kept_point = {timeline, newest_version}};
  const Instant deadline = context.runtime.get_time() + context.options.phase_timeout;
  while (true) {
    CopyInventory copies = list_storage_nodes(context.registry);
    const Status status = co_await fetch_copy_descriptions(context.transport, copies, request);
    CIRRUS_CO_RETURN_IF_ERROR(status);
    const auto copy = std::ranges::find_if(copies, [](const auto& entry) {
      const CopyDescription& description = entry.second.description;
      return description.state != CopyDescription::State::absent && !description.is_durable;
    });
    if (copy == copies.end()) co_return Status();
    if (context.runtime.get_time() >= deadline) {
      co_return make_error(
          ErrorCode::timed_out,
          "storage node {} to write its commits to disk; free space there, or stop it if it hangs",
          copy->second.holder.node.address.to_string());
    }
    co_await sleep_for(kDurabilityPollInterval);
  }
}

}  // namespace cirrus::controller
