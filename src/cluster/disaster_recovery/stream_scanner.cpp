#include "cluster/disaster_recovery/stream_scanner.h"

#include "cluster/call_set.h"
#include "cluster/streams/stream_cursor.h"
#include "protocol/mutation.h"
#include "runtime/combinators.h"

namespace cirrus {
namespace {

constexpr Duration kReplyTimeout = 2s;
// Applies instead if a running log holds the batch.
constexpr Duration kBatchTimeout = 10s;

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

// Returns the first generation that begins after `version`.
auto find_next_generation(const ClusterState& state, Version version) {
  return std::ranges::upper_bound(state.generations, version, {}, &Generation::begin_version);
}

class StreamScanner {
 public:
  StreamScanner(rpc::Transport& transport, ViewHolder& views, StreamScanPlan plan)
      : transport_(transport), views_(views), view_(views.get()), plan_(std::move(plan)) {}

  Task<Result<StreamScans>> run() {
    co_await describe_logs();
    TaskGroup tasks(transport_.get_runtime().get_scheduler());
    for (const TeamId team : plan_.teams) tasks.spawn(scan_stream(team));
    co_await tasks.join();
    if (!slow_log_.has_value()) co_return std::move(scans_);
    co_return make_error(ErrorCode::timed_out,
                         "the log on {} to read its later commits; stop that node if it hangs",
                         slow_log_->to_string());
  }

 private:
  // The metadata may have trimmed the removal of a team, or may lack its creation.
  Task<> describe_logs() {
    const std::vector<Generation>& generations = view_->state.generations;
    CallSet<rpc::ServiceId, LoggedStreams> calls(transport_.get_runtime(), kReplyTimeout);
    for (size_t index = 0; index + 1 < generations.size(); ++index) {
      if (generations[index + 1].begin_version <= *plan_.row_versions.begin()) continue;
      for (const LogGroup& group : generations[index].log_groups) {
        for (const RoleInstance& log : group.replicas)
          calls.add(log.service, transport_.call(log.get_endpoint(), ListStreamsRequest{}));
      }
    }
    while (auto completion = co_await calls.read_next()) {
      if (!completion->result.is_ok()) continue;
      for (const StreamId stream : completion->result->streams) {
        if (stream >= kFirstTeamId) plan_.teams.insert(stream);
      }
      logs_[completion->key] = *std::move(completion->result);
    }
  }

  // Returns the address of a running log that has the version of `stream` after `position`.
  std::optional<Address> find_running_log(StreamId stream, Version position) const {
    const auto next = find_next_generation(view_->state, position);
    if (next == view_->state.generations.begin()) return std::nullopt;
    const Generation& generation = *std::prev(next);
    for (const RoleInstance& replica :
         generation.log_groups[generation.get_group_index(stream)].replicas) {
      const auto log = logs_.find(replica.service);
      if (log != logs_.end() && log->second.begin_version <= position &&
          position < log->second.end_version) {
        return replica.node.address;
      }
    }
    return std::nullopt;
  }

  Task<> scan_stream(StreamId stream) {
    Version min_version = 0;
    for (const Version version : plan_.row_versions) {
      if (version < min_version) continue;
      StreamScan scan{version, version};
      const bool has_answer = co_await extend_scan(stream, scan);
      const auto next = find_next_generation(view_->state, scan.end_version);
      min_version = scan.end_version + 1;
      if (scan.end_version > version) scans_.emplace(stream, std::move(scan));
      if (has_answer) continue;
      if (next == view_->state.generations.end()) co_return;
      min_version = next->begin_version;
    }
  }

  // Extends `scan` up to the end of `stream`, or to a gap. Returns false if no log answers.
  Task<bool> extend_scan(StreamId stream, StreamScan& scan) {
    const Version end_version = plan_.forced_timeline.get_fork_version(stream);
    StreamCursor cursor(transport_, views_, stream, scan.end_version, {});
    while (scan.end_version < end_version) {
      const std::optional<Address> log = find_running_log(stream, scan.end_version);
      const std::optional<Result<CursorBatch>> next = co_await run_with_timeout(
          cursor.read_next(), log.has_value() ? kBatchTimeout : kReplyTimeout);
      if (!next.has_value() && log.has_value()) slow_log_ = log;
      if (!next.has_value() || !next->is_ok()) co_return next.has_value();
      for (const StreamEntry& entry : (*next)->batch.entries) {
        if (entry.version <= end_version) add_range_controls(entry, scan);
      }
      scan.end_version = std::min((*next)->batch.end_version, end_version);
    }
    co_return true;
  }

  rpc::Transport& transport_;
  ViewHolder& views_;
  std::shared_ptr<const ClusterView> view_;  // At the start of the scan.
  StreamScanPlan plan_;
  std::map<rpc::ServiceId, LoggedStreams> logs_;  // Of those that have answered.
  StreamScans scans_;
  std::optional<Address> slow_log_;
};

}  // namespace

Task<Result<StreamScans>> scan_streams(rpc::Transport& transport, ViewHolder& views,
                                       StreamScanPlan plan) {
  if (plan.row_versions.empty()) co_return StreamScans();
  StreamScanner scanner(transport, views, std::move(plan));
  co_return co_await scanner.run();
}

}  // namespace cirrus
