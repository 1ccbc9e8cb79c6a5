#include "cluster/disaster_recovery/stream_scanner.h"

#include <limits>

#include "cluster/call_set.h"
#include "cluster/streams/stream_cursor.h"
#include "protocol/mutation.h"
#include "runtime/combinators.h"

namespace cirrus {
namespace {

constexpr Duration kBatchTimeout = 2s;

void add_range_controls(const StreamEntry& entry, StreamScan& scan) {
  using enum TeamControl::Kind;
  std::vector<TeamControl> controls;
  for (MutationList::Iterator mutation(entry.payload); mutation != std::default_sentinel;
       ++mutation) {
    if (mutation->type != MutationType::control) continue;
    Result<TeamControl> control = deserialize<TeamControl>(mutation->value);
    if (control.is_ok()) controls.push_back(*std::move(control));
  }
  // The first entry of a seeded team drops ranges that its stream has never had.
  const bool is_first_entry = std::ranges::count(controls, restore_range, &TeamControl::kind) > 0;
  for (const TeamControl& control : controls) {
    const TeamControl::Kind kind = control.kind;
    if (kind == end_stream) {
      scan.controls.push_back({entry.version, {{}, Bytes(kAbsoluteKeyEnd)}, false, false});
    } else if (!control.range.is_empty()) {
      const bool is_held_before = kind == own_range || (kind == drop_range && !is_first_entry);
      scan.controls.push_back({entry.version, control.range, is_held_before, kind != drop_range});
    }
  }
}

// The metadata may have trimmed the removal of a team, or may lack its creation.
Task<> add_logged_teams(rpc::Transport& transport, std::shared_ptr<const ClusterView> view,
                        StreamScanPlan& plan) {
  const std::vector<Generation>& generations = view->state.generations;
  CallSet<NodeId, LoggedStreams> calls(transport.get_runtime(), kBatchTimeout);
  for (size_t index = 0; index + 1 < generations.size(); ++index) {
    if (generations[index + 1].begin_version <= *plan.row_versions.begin()) continue;
    for (const LogGroup& group : generations[index].log_groups) {
      for (const RoleInstance& log : group.replicas)
        calls.add(log.node.id, transport.call(log.get_endpoint(), ListStreamsRequest{}));
    }
  }
  while (const auto completion = co_await calls.read_next()) {
    if (!completion->result.is_ok()) continue;
    for (const StreamId stream : completion->result->streams) {
      if (stream >= kFirstTeamId) plan.teams.insert(stream);
    }
  }
}

// Extends `scan` up to `end_version`, or to a gap. Returns false if no log answers.
Task<bool> extend_scan(rpc::Transport& transport, ViewHolder& views, StreamId stream,
                       Version end_version, StreamScan& scan) {
  StreamCursor cursor(transport, views, stream, scan.end_version, {});
  while (scan.end_version < end_version) {
    const std::optional<Result<CursorBatch>> next =
        co_await run_with_timeout(cursor.read_next(), kBatchTimeout);
    if (!next.has_value() || !next->is_ok()) co_return next.has_value();
    for (const StreamEntry& entry : (*next)->batch.entries) {
      if (entry.version <= end_version) add_range_controls(entry, scan);
    }
    scan.end_version = std::min((*next)->batch.end_version, end_version);
  }
  co_return true;
}

// Returns the `begin_version` of the first generation after `version`.
Version find_generation_end(const ClusterState& state, Version version) {
  const auto next =
      std::ranges::upper_bound(state.generations, version, {}, &Generation::begin_version);
  return next == state.generations.end() ? std::numeric_limits<Version>::max()
                                         : next->begin_version;
}

Task<> scan_stream(rpc::Transport& transport, ViewHolder& views, const StreamScanPlan& plan,
                   StreamId stream, StreamScans& scans) {
  const Version end_version = plan.forced_timeline.get_fork_version(stream);
  Version min_version = 0;
  for (const Version version : plan.row_versions) {
    if (version < min_version) continue;
    StreamScan scan{version, version};
    const bool has_answer = co_await extend_scan(transport, views, stream, end_version, scan);
    min_version = has_answer ? scan.end_version + 1
                             : find_generation_end(views.get()->state, scan.end_version);
    if (scan.end_version > version) scans.emplace(stream, std::move(scan));
  }
}

}  // namespace

Task<StreamScans> scan_streams(rpc::Transport& transport, ViewHolder& views, StreamScanPlan plan) {
  StreamScans scans;
  if (plan.row_versions.empty()) co_return scans;
  co_await add_logged_teams(transport, views.get(), plan);
  TaskGroup tasks(transport.get_runtime().get_scheduler());
  for (const TeamId team : plan.teams)
    tasks.spawn(scan_stream(transport, views, plan, team, scans));
  co_await tasks.join();
  co_return scans;
}

}  // namespace cirrus
