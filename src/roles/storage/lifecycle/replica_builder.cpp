#include "roles/storage/lifecycle/replica_builder.h"

#include <map>
#include <set>

#include "base/probe.h"
#include "cluster/disaster_recovery/quarantine.h"
#include "cluster/disk_space_table.h"
#include "roles/storage/lifecycle/copy_provenance.h"
#include "roles/storage/lifecycle/log_probe.h"

namespace cirrus::storage {
namespace {

// How long an interrupted copy waits to resume: for its source, or for its node's membership.
constexpr Duration kResumeTimeout = 30s;
// A teammate that is down delays each pass over the sources by this long.
constexpr Duration kSizeQueryTimeout = 250ms;
// A new checkpoint is at most this old, unless its source lags.
constexpr Version kMaxCheckpointAge = 60 * kVersionsPerSecond;

// Whether the source runs, but has no copy that it can send.
bool is_refusal(const Error& error) {
  return error.code == ErrorCode::unavailable || error.code == ErrorCode::unknown_service;
}

// Returns the teammates whose complete copies are much larger than another one. The distributor may
// have chosen this node for a disk that holds only the smaller copy.
Task<std::set<NodeId>> find_oversized_sources(RoleContext context,
                                              std::vector<TeamMember> members) {
  std::erase_if(members, [&](const TeamMember& member) {
    return member.node.id == context.node.id || !member.is_ready || member.is_released();
  });
  if (members.size() < 2) co_return std::set<NodeId>();
  std::vector<rpc::Call<DescribeNodeReply>> calls;
  calls.reserve(members.size());
  for (const TeamMember& member : members)
    calls.push_back(
        context.transport.call({member.node.address, kNodeService}, DescribeNodeRequest{}));
  const Instant deadline = context.runtime.get_time() + kSizeQueryTimeout;
  std::multimap<uint64_t, NodeId> nodes_by_size;
  for (rpc::Call<DescribeNodeReply>& call : calls) {
    const Result<DescribeNodeReply> reply =
        co_await call.get_result(deadline - context.runtime.get_time());
    if (!reply.is_ok()) continue;
    const std::optional<StorageProgress>& progress = reply->report.storage;
    if (progress.has_value() && progress->has_complete_copy) {
      nodes_by_size.emplace(progress->file_bytes.value_or(progress->stored_bytes),
                            reply->report.node.id);
    }
  }
  std::set<NodeId> nodes;
  for (const auto& [byte_count, id] : nodes_by_size) {
    if (byte_count > get_max_source_bytes(nodes_by_size.begin()->first)) nodes.insert(id);
  }
  co_return nodes;
}

}  // namespace

// A checkpoint is preferred unless the team is new. Without a source and without any copy to lose,
// the node tries the whole stream.
Task<> ReplicaBuilder::try_to_rebuild() {
  const bool is_replaceable = co_await disposer_.check_replaceability(lifecycle_.get_stale_copy());
  if (!is_replaceable) co_return;
  const Team team = *context_.metadata.get_metadata().find_team(lifecycle_.get_membership().team);
  if (host_.must_bootstrap_from_former_copy())
    co_await bootstrap_from_former_copy(team, make_initial_marker(team, get_history()));
  if (!host_.is_open() && is_bootstrap_due())
    co_await bootstrap_from_stored_copy(team, make_initial_marker(team, get_history()));
  if (host_.is_open()) co_return;

  const bool is_team_new =
      context_.metadata.get_position() - team.created_version <= options_.max_replay_versions;
  const std::optional<Membership> stored = store_.get_membership();
  // A copy from a lost history may hold this team's shards, unless this team is the later one.
  const bool has_copy =
      stored.has_value() &&
      (stored->team == team.id ||
       (team.created_version < get_history().branch_version && host_.must_quarantine_copy()));
  const bool may_replay = !has_copy && !team.seed_version.has_value();
  if (may_replay && is_team_new) co_await try_to_replay_stream(team);
  if (!host_.is_open()) co_await copy_from_teammate(team.members);
  if (!host_.is_open() && may_replay && !is_team_new) co_await try_to_replay_stream(team);
}

bool ReplicaBuilder::is_bootstrap_due() const {
  if (lifecycle_.get_phase() != ReplicaPhase::bootstrap_failed) return host_.is_bootstrap_copy();
  return lifecycle_.is_verification_due(context_.runtime.get_time());
}

// After a failure, inventories find only the readable ranges here. The next lossy recovery then
// chooses another copy, or lists the other ranges as a loss.
Task<> ReplicaBuilder::bootstrap_from_stored_copy(Team team, VersionMarker marker) {
  Runtime& runtime = context_.runtime;
  const Instant start_time = runtime.get_time();
  const Result<StoredReplica> stored =
      co_await store_.convert_copy(lifecycle_.get_membership(), marker);
  if (stored.is_ok()) co_return host_.open_replica(*stored);
  runtime.log(Severity::error, "storage_seed_failed", "{}; run `cirruskv recover` again",
              stored.get_error().to_string());
  if (!stored.has_error(ErrorCode::data_corrupt) && !lifecycle_.is_damaged())
    co_await runtime.terminate_process(stored.get_error());
  lifecycle_.record_failed_bootstrap();
  lifecycle_.record_failed_verification(start_time, runtime.get_time());
}

// The other copies of the stored copy's team may have been lost since the inventory, so the stored
// copy stays available as a FormerCopy.
Task<> ReplicaBuilder::bootstrap_from_former_copy(Team team, VersionMarker marker) {
  if (lifecycle_.is_stale()) co_await store_.record_former_copy(lifecycle_.get_stale_copy());
  const uint64_t id = team.seed_copy_id.value_or(0);
  const Mutex::Guard guard = co_await host_.get_former_copies().lock_engines();
  const Result<StoredReplica> stored = co_await store_.convert_former_copy(
      id, team.seed_version.value_or(0), lifecycle_.get_membership(), marker);
  if (stored.is_ok()) co_return host_.open_replica(*stored);
  host_.get_former_copies().record_failure(id, team.seed_version.value_or(0), stored.get_error());
  context_.runtime.log(Severity::error, "storage_seed_failed",
                       "{}; restore {}, or run `cirruskv recover` again",
                       stored.get_error().to_string(), get_quarantine_name(id));
}

// An empty copy that the logs cannot fill is no replacement for the rows of a former team.
Task<> ReplicaBuilder::try_to_replay_stream(Team team) {
  const VersionMarker marker = make_initial_marker(team, get_history());
  if (store_.get_membership().has_value()) {
    const bool can_replay =
        co_await probe_logs(context_, team.id, {marker.timeline, marker.version});
    if (!can_replay) co_return;
  }
  host_.open_replica(co_await store_.create_empty_copy(lifecycle_.get_membership(), marker));
}

// The order is the same after a restart, because only the same source can resume a copy. A member
// whose retention has expired is down or stalled, and costs its timeouts.
Task<> ReplicaBuilder::copy_from_teammate(std::vector<TeamMember> members) {
  const std::set<NodeId> oversized_sources = co_await find_oversized_sources(context_, members);
  std::ranges::sort(members, {}, [&](const TeamMember& member) {
    return std::tuple(!member.is_ready, member.is_released(),
                      oversized_sources.contains(member.node.id),
                      member.node.id ^ context_.node.id);
  });
  for (const TeamMember& member : members) {
    if (member.node.id != context_.node.id) co_await copy_from_source(member.node);
    if (host_.is_open()) co_return;
  }
}

// The retries last as long as the first attempt has taken, which is what another source must
// repeat. An attempt longer than kResumeTimeout has made progress, and renews that time.
Task<> ReplicaBuilder::copy_from_source(NodeInfo source) {
  Runtime& runtime = context_.runtime;
  const Membership membership = lifecycle_.get_membership();
  for (std::optional<Instant> deadline;;) {
    RebuildProgress& progress = host_.track_rebuild();
    const Instant start_time = runtime.get_time();
    const Version start_version = context_.metadata.get_position();
    const Result<StoredReplica> stored = co_await store_.fetch_copy(membership, source, progress);
    if (stored.is_ok()) {
      CIRRUS_PROBE("storage is rebuilt from a checkpoint");
      co_return host_.open_rebuilt_replica(*stored);
    }
    runtime.log(Severity::info, "storage_copy_failed", "from {}: {}", source.address.to_string(),
                stored.get_error().to_string());
    const Instant now = runtime.get_time();
    progress.record_failure(now);
    if (stored.has_error(ErrorCode::disk_full)) {
      const bool has_freed_space = co_await disposer_.try_to_delete_trimmed_copy();
      if (has_freed_space) {
        host_.end_rebuild();
        continue;
      }
    }
    const bool has_progressed = now - start_time > kResumeTimeout;
    if (!deadline.has_value() || has_progressed) {
      deadline = now + (progress.is_resuming() ? kResumeTimeout
                                               : std::min(now - start_time, kResumeTimeout));
    }
    // The files of an earlier rebuild may be few, or from another source than one that refuses.
    if (progress.is_resuming() && is_refusal(stored.get_error())) {
      const Duration copy_duration =
          from_seconds(static_cast<double>(progress.get_held_bytes()) /
                       static_cast<double>(options_.min_transfer_bytes_per_second));
      deadline = std::min(*deadline, now + copy_duration + kMaxRebuildDelay);
    }
    const bool has_partial_copy = progress.has_partial_copy();
    if (has_progressed) co_await release_logs_through(start_version - kMaxCheckpointAge);
    // A source whose disk hangs takes a whole timeout to send nothing.
    if (!has_partial_copy) co_return;
    if (stored.has_error(ErrorCode::data_corrupt) || now + kMaxRebuildDelay > deadline) co_return;
    co_await sleep_for(kMaxRebuildDelay);
  }
}

// With the logs, the readable rows of a damaged copy may be the last ones. So a copy of the same
// team gives up its position only while a majority has later copies.
Task<> ReplicaBuilder::release_logs_through(Version version) {
  if (store_.get_membership().value_or(Membership()).team == lifecycle_.get_membership().team) {
    const bool has_majority = co_await disposer_.check_majority_of_copies(version);
    if (!has_majority) co_return;
  }
  lifecycle_.release_logs_through(version);
}

Task<> ReplicaBuilder::delete_aborted_transfers() {
  while (true) {
    co_await sleep_for(kResumeTimeout);
    if (host_.is_open() || !lifecycle_.is_member()) co_await store_.delete_partial_copy();
  }
}

}  // namespace cirrus::storage
