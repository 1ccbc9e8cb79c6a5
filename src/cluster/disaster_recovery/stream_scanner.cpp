#include "cluster/disaster_recovery/stream_scanner.h"

#include <functional>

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

void add_removed_teams(const StreamEntry& entry, std::set<TeamId>& teams) {
  const Result<MetadataStreamEntry> decoded = deserialize<MetadataStreamEntry>(entry.payload);
  if (!decoded.is_ok() || !decoded->delta.has_value()) return;
  for (const MetadataChange& change : decoded->delta->changes) {
    if (const auto* removal = std::get_if<RemoveTeam>(&change)) teams.insert(removal->team);
  }
}

// Visits the entries of `stream`, and sets the versions of `scan` to those that it has read.
Task<> scan_stream(rpc::Transport& transport, ViewHolder& views, const StreamScanPlan& plan,
                   StreamId stream, StreamScan& scan,
                   std::function<void(const StreamEntry&)> visit_entry) {
  const Version end_version = plan.forced_timeline.get_fork_version(stream);
  for (const Version version : plan.row_versions) {
    scan.begin_version = scan.end_version = version;
    StreamCursor cursor(transport, views, stream, version, {});
    while (scan.end_version < end_version) {
      const std::optional<Result<CursorBatch>> next =
          co_await run_with_timeout(cursor.read_next(), kBatchTimeout);
      if (!next.has_value()) co_return;
      if (!next->is_ok()) break;
      for (const StreamEntry& entry : (*next)->batch.entries) {
        if (entry.version <= end_version) visit_entry(entry);
      }
      scan.end_version = std::min((*next)->batch.end_version, end_version);
    }
    if (scan.end_version > version) co_return;
  }
}

}  // namespace

Task<StreamScans> scan_streams(rpc::Transport& transport, ViewHolder& views, StreamScanPlan plan) {
  StreamScan delta_scan;
  co_await scan_stream(transport, views, plan, kMetadataDeltaStream, delta_scan,
                       [&plan](const StreamEntry& entry) { add_removed_teams(entry, plan.teams); });
  StreamScans scans;
  TaskGroup tasks(transport.get_runtime().get_scheduler());
  for (const TeamId team : plan.teams) {
    StreamScan& scan = scans[team];
    tasks.spawn(scan_stream(transport, views, plan, team, scan, [&scan](const StreamEntry& entry) {
      add_range_controls(entry, scan);
    }));
  }
  co_await tasks.join();
  co_return scans;
}

}  // namespace cirrus
