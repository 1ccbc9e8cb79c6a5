#include "cluster/disaster_recovery/stream_scanner.h"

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

// Extends `scan` towards `end_version`. Returns false if no log has answered in time.
Task<bool> extend_scan(StreamCursor& cursor, Version end_version, StreamScan& scan) {
  while (scan.end_version < end_version) {
    const std::optional<Result<CursorBatch>> next =
        co_await run_with_timeout(cursor.read_next(), kBatchTimeout);
    if (!next.has_value() || !next->is_ok()) co_return next.has_value();
    const StreamBatch& batch = (*next)->batch;
    for (const StreamEntry& entry : batch.entries) {
      if (entry.version <= end_version) add_range_controls(entry, scan);
    }
    scan.end_version = std::min(batch.end_version, end_version);
  }
  co_return true;
}

Task<> scan_stream(rpc::Transport& transport, ViewHolder& views, const StreamScanPlan& plan,
                   TeamId team, StreamScan& scan) {
  for (const Version version : plan.row_versions) {
    scan = {version, version};
    StreamCursor cursor(transport, views, team, version, {});
    const bool has_answer = co_await extend_scan(cursor, plan.end_versions.at(team), scan);
    if (!has_answer || scan.end_version > version) co_return;
  }
}

}  // namespace

Task<StreamScans> scan_streams(rpc::Transport& transport, ViewHolder& views, StreamScanPlan plan) {
  StreamScans scans;
  TaskGroup tasks(transport.get_runtime().get_scheduler());
  for (const auto& [team, end_version] : plan.end_versions)
    tasks.spawn(scan_stream(transport, views, plan, team, scans[team]));
  co_await tasks.join();
  co_return scans;
}

}  // namespace cirrus
