#include "roles/controller/disaster_recovery/lost_logs.h"

#include <algorithm>
#include <deque>

#include "base/probe.h"
#include "cluster/call_set.h"
#include "cluster/disaster_recovery/retired_generations.h"
#include "cluster/streams/stream_cursor.h"
#include "protocol/metadata_snapshot.h"
#include "protocol/salvage_messages.h"
#include "roles/controller/disaster_recovery/needed_versions.h"
#include "roles/controller/recovery/log_fence.h"
#include "runtime/combinators.h"

namespace cirrus::controller {
namespace {

constexpr Duration kStoredStateTimeout = 1s;

// Requires: a group with the metadata streams has a `last_readable_version`.
Version find_metadata_gap_end(const std::vector<Generation>& generations) {
  Version version = 0;
  for (size_t index = 0; index + 1 < generations.size(); ++index) {
    const Generation& generation = generations[index];
    const LogGroup& group = generation.log_groups[generation.get_group_index(kMetadataDeltaStream)];
    if (group.last_readable_version.has_value()) version = generations[index + 1].begin_version;
  }
  return version;
}

// Returns the last version of `generation` that `history` has kept; its logs may hold later ones.
std::optional<Version> find_fork_version(const History& history, const Generation& generation) {
  const Timeline* next = find_next_timeline(history, generation);
  return next == nullptr ? std::nullopt : std::optional(next->fork_version);
}

Result<RecoveryPoint> choose_readable_point(const LogFence& fence) {
  return fence.choose_point(
      {.has_restart_wait_ended = true, .may_use_minority = true, .may_omit_groups = true});
}

// Shortens or removes the recorded gaps of `generation` if a longer log has answered since.
void extend_readable_versions(const RecoveryPoint& point, Version fork_version,
                              Generation& generation, Generation& successor) {
  const Version common_version = std::min(fork_version, std::ranges::min(point.group_versions));
  for (size_t index = 0; index < generation.log_groups.size(); ++index) {
    LogGroup& group = generation.log_groups[index];
    const Version version = std::min(point.group_versions[index], fork_version);
    if (version <= group.last_readable_version.value_or(version)) continue;
    // The successor's logs may have trimmed their copy of the tail.
    successor.begin_version = std::max(successor.begin_version, common_version);
    const bool has_gap = version < group.last_surviving_version.value_or(successor.begin_version);
    group.last_readable_version = has_gap ? std::optional(version) : std::nullopt;
  }
}

// Returns, newest first, the retired generations of the history of `state`.
Task<std::vector<Generation>> fetch_retired_generations(const ControllerContext& context,
                                                        const ClusterState& state) {
  CallSet<NodeId, KnownGenerations> calls(context.runtime, kStoredStateTimeout);
  for (const auto& [id, record] : context.registry.get_records()) {
    if (!context.registry.is_alive(record) && !context.registry.is_relayed(record)) continue;
    calls.add(id, context.transport.call({record.report.node.address, kNodeService},
                                         ListKnownGenerationsRequest{}));
  }
  std::map<GenerationId, Generation, std::greater<>> generations;
  const auto add_generation = [&](const Generation& generation) {
    if (generation.id < state.generations.front().id &&
        can_reinstate_generation(state.history, generation)) {
      generations.emplace(generation.id, generation);
    }
  };
  while (const auto completion = co_await calls.read_next()) {
    if (!completion->result.is_ok()) continue;
    std::ranges::for_each(completion->result->viewed, add_generation);
    std::ranges::for_each(completion->result->logged, add_generation);
  }
  std::vector<Generation> retired;
  retired.reserve(generations.size());
  for (auto& [id, generation] : generations) retired.push_back(std::move(generation));
  co_return retired;
}

// Returns whether the generations before the last one of `state` have a snapshot after `position`.
Task<Result<bool>> find_metadata_snapshot(const ControllerContext& context, ClusterState state,
                                          Version position) {
  const Version end_version = state.generations.back().begin_version;
  ViewHolder views;
  views.update({.state = std::move(state)});
  StreamCursor cursor(context.transport, views, kMetadataSnapshotStream, position,
                      {.is_committed_only = true, .skips_trimmed_versions = true});
  SnapshotAssembler assembler;
  while (position < end_version) {
    const std::optional<Result<CursorBatch>> next =
        co_await run_with_timeout(cursor.read_next(), context.options.phase_timeout);
    if (!next.has_value()) co_return make_missing_metadata_error(position);
    CIRRUS_CO_RETURN_IF_ERROR(*next);
    for (const StreamEntry& entry : (*next)->batch.entries) {
      const Result<std::optional<Snapshot>> snapshot =
          assembler.add_entry(entry.version, entry.payload);
      if (snapshot.is_ok() && snapshot->has_value()) co_return true;
      co_await wait_for_phase(TurnPhase::next_turn);
    }
    position = (*next)->batch.end_version;
  }
  co_return false;
}

// Returns false if the logs cannot tell. Requires: the last generation of `state` has ended.
Task<bool> lacks_metadata_snapshot(const ControllerContext& context, ClusterState state) {
  const LogFence fence(context, state.generations.back());
  co_await fence.wait_for_replies();
  const Result<RecoveryPoint> point = choose_readable_point(fence);
  if (!point.is_ok()) co_return false;
  // Only a successor makes the logs serve the versions that they do not know to be committed.
  Generation successor = state.generations.back();
  const Version end_version =
      point->group_versions[successor.get_group_index(kMetadataSnapshotStream)];
  if (end_version < successor.start_version) co_return false;
  successor.begin_version = end_version;
  state.generations.push_back(std::move(successor));
  const Version position = state.generations.front().begin_version;
  const Result<bool> has_snapshot =
      co_await find_metadata_snapshot(context, std::move(state), position);
  co_return has_snapshot.is_ok() && !*has_snapshot;
}

// Adds those of `retired` to `state` whose logs have versions after `position`.
Task<Status> reinstate_after(const ControllerContext& context, std::vector<Generation> retired,
                             Version position, ClusterState& state) {
  std::vector<Generation>& generations = state.generations;
  std::erase_if(retired, [&](const Generation& generation) {
    return find_fork_version(state.history, generation) <= position;
  });
  std::deque<LogFence> fences;
  for (const Generation& generation : retired) fences.emplace_back(context, generation);
  for (const LogFence& fence : fences) co_await fence.wait_for_replies();
  for (size_t index = 0; index < retired.size(); ++index) {
    const Version end_version = generations.front().begin_version;
    if (end_version <= position) break;
    const Result<RecoveryPoint> point = choose_readable_point(fences[index]);
    CIRRUS_CO_RETURN_IF_ERROR(point);
    if (std::ranges::max(point->group_versions) <= position) continue;
    Generation& generation = retired[index];
    const Version fork_version = find_fork_version(state.history, generation).value_or(0);
    for (size_t group_index = 0; group_index < generation.log_groups.size(); ++group_index) {
      const Version version = std::max(std::min(point->group_versions[group_index], fork_version),
                                       generation.begin_version);
      if (version < end_version) generation.log_groups[group_index].last_readable_version = version;
    }
    // The successor's logs may have trimmed their copy of the tail, so readers take it from these.
    generations.front().begin_version =
        std::max(end_version, std::min(std::ranges::min(point->group_versions), fork_version));
    generations.insert(generations.begin(), std::move(generation));
  }
  co_return Status();
}

Task<Status> reinstate_for_copies(const ControllerContext& context, ClusterState& state) {
  if (!may_need_retired_logs(context.registry, state)) co_return Status();
  std::vector<Generation> retired = co_await fetch_retired_generations(context, state);
  if (retired.empty()) co_return Status();
  const Version position = co_await find_oldest_needed_version(context, state);
  if (position == state.generations.front().begin_version) co_return Status();
  co_return co_await reinstate_after(context, std::move(retired), position, state);
}

}  // namespace

std::map<size_t, Version> find_applied_versions(const ControllerContext& context) {
  const Generation& generation = context.store.get_state().generations.back();
  std::map<size_t, Version> versions;
  for (const auto& [id, record] : context.registry.get_records()) {
    const std::optional<StorageProgress>& copy = record.report.storage;
    if (!copy || copy->timeline != generation.start_version) continue;
    Version& version = versions[generation.get_group_index(copy->team)];
    version = std::max(version, copy->applied_version);
  }
  return versions;
}

void record_lost_versions(const RecoveryPoint& point, Generation& generation) {
  for (const size_t index : point.omitted_groups) {
    generation.log_groups[index].last_readable_version = generation.begin_version;
  }
  for (const auto& [index, version] : point.last_surviving_versions) {
    generation.log_groups[index].last_surviving_version = version;
  }
}

void use_tail_of_predecessor(const RecoveryPoint& point, Version tail_version,
                             Generation& generation) {
  if (std::ranges::min(point.group_versions) >= tail_version) return;
  generation.begin_version = std::max(generation.begin_version, tail_version);
}

void record_forced_versions(const RecoveryPoint& point, Generation& generation) {
  for (size_t index = 0; index < generation.log_groups.size(); ++index) {
    generation.log_groups[index].forced_version = point.group_versions[index];
  }
}

Task<Status> reinstate_retired_generations(const ControllerContext& context, ClusterState& state) {
  Status status = co_await reinstate_for_copies(context, state);
  if (!status.is_ok() || !state.history.lineage.has_pending_restore()) co_return status;
  // The logs' snapshots may precede the metadata snapshot that has let the register retire others.
  for (size_t count = 0; count != state.generations.size();) {
    count = state.generations.size();
    std::vector<Generation> retired = co_await fetch_retired_generations(context, state);
    if (retired.empty() || !co_await lacks_metadata_snapshot(context, state)) break;
    CIRRUS_PROBE("a restore reinstates a generation for its metadata");
    status = co_await reinstate_after(context, std::move(retired),
                                      state.generations.front().begin_version - 1, state);
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

Task<Result<Version>> record_lost_earlier_logs(const ControllerContext& context,
                                               ClusterState& state, bool may_omit_logs) {
  std::vector<Generation>& generations = state.generations;
  std::deque<LogFence> fences;
  while (fences.size() + 1 < generations.size())
    fences.emplace_back(context, generations[fences.size()]);
  for (const LogFence& fence : fences) co_await fence.wait_for_replies();
  Version tail_version = 0;
  for (size_t index = 0; index < fences.size(); ++index) {
    const Result<RecoveryPoint> point = choose_readable_point(fences[index]);
    CIRRUS_CO_RETURN_IF_ERROR(point);
    if (may_omit_logs) use_tail_of_predecessor(*point, tail_version, generations[index]);
    const Version end_version = generations[index + 1].begin_version;
    // It is below `end_version` if the successor of a reinstated generation is not listed.
    const Version fork_version =
        find_fork_version(state.history, generations[index]).value_or(end_version);
    for (size_t group_index = 0; group_index < point->group_versions.size(); ++group_index) {
      if (!may_omit_logs && std::ranges::count(point->complete_groups, group_index) == 0) continue;
      LogGroup& group = generations[index].log_groups[group_index];
      const Version version = std::max(std::min(point->group_versions[group_index], fork_version),
                                       generations[index].begin_version);
      if (version < group.last_surviving_version.value_or(end_version)) {
        group.last_readable_version = version;
      }
    }
    extend_readable_versions(*point, fork_version, generations[index], generations[index + 1]);
    if (generations[index].log_groups.front().forced_version.has_value())
      record_forced_versions(*point, generations[index]);
    tail_version = std::min(fork_version, std::ranges::min(point->group_versions));
  }
  co_return tail_version;
}

Error make_missing_metadata_error(Version position) {
  return make_error(ErrorCode::timed_out,
                    "a log with the metadata after version {}; start its node, or run `cirruskv "
                    "recover --accept-data-loss --without-logs`",
                    position);
}

Task<Status> avoid_metadata_reset(const ControllerContext& context, ClusterState& state) {
  Generation& generation = state.generations.back();
  if (!generation.resets_metadata) co_return Status();
  const Result<bool> has_snapshot =
      co_await find_metadata_snapshot(context, state, find_metadata_gap_end(state.generations));
  CIRRUS_CO_RETURN_IF_ERROR(has_snapshot);
  generation.resets_metadata = !*has_snapshot;
  co_return Status();
}

}  // namespace cirrus::controller
