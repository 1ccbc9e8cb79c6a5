#include "cluster/disaster_recovery/moved_rows.h"

#include <algorithm>

#include "cluster/disaster_recovery/salvage_former_copies.h"

namespace cirrus {
namespace {

// The best copy of `range`, which lacks the commits after `version`.
struct OutdatedRows {
  NodeId node = 0;
  KeyRange range;
  Version version = 0;
};

// Unless they are in quarantine, rows that are still their team's end where its stream does, and so
// do all streams of its group.
bool may_have_longer_stream(const SalvageSources& sources, const OutdatedRows& rows) {
  const InventoriedCopy& copy = sources.get_inventory().at(rows.node);
  const auto is_dropped = [&](const HeldRange& held) {
    return held.dropped_version != 0 && !held.range.intersect(rows.range).is_empty();
  };
  const auto has_several_groups = [](const Generation& generation) {
    return generation.log_groups.size() > 1;
  };
  return copy.former_copy_id.has_value() ||
         std::ranges::any_of(copy.description.ranges, is_dropped) ||
         std::ranges::any_of(sources.get_state().generations, has_several_groups);
}

bool can_continue_rows(const SalvageSources& sources, const RowVersion& version) {
  return version.is_exact && !sources.is_newest(version) &&
         sources.are_later_commits_in_streams(version.shared_version);
}

std::vector<OutdatedRows> list_outdated_rows(const SalvageSources& sources) {
  std::vector<OutdatedRows> outdated_rows;
  const RangeMap<RangeSource> best_sources = sources.find_sources(true);
  for (const auto source : best_sources) {
    const RowVersion& version = source.value.version;
    if (!can_continue_rows(sources, version)) continue;
    OutdatedRows rows{source.value.node, source.get_range(), version.shared_version};
    if (may_have_longer_stream(sources, rows)) outdated_rows.push_back(std::move(rows));
  }
  return outdated_rows;
}

// Divides `range` into parts whose keys have the same shard, controls and state in `copy`.
std::vector<KeyRange> split_at_moves(const KeyRange& range, const Metadata& metadata,
                                     const StreamScans& scans, const CopyDescription& copy) {
  std::set<Bytes> bounds{range.begin, range.end};
  const auto add_bounds = [&](const KeyRange& other) {
    const KeyRange part = other.intersect(range);
    if (!part.is_empty()) bounds.insert({part.begin, part.end});
  };
  for (const auto shard : metadata.get_shards().find_intersecting(range.begin, range.end))
    add_bounds(shard.get_range());
  for (const auto& [team, scan] : scans) {
    for (const RangeControl& control : scan.controls) add_bounds(control.range);
  }
  for (const HeldRange& held : copy.ranges) add_bounds(held.range);
  std::vector<KeyRange> parts;
  for (auto end = std::next(bounds.begin()); end != bounds.end(); ++end)
    parts.push_back({*std::prev(end), *end});
  return parts;
}

// Returns the stream that had the mutations of `key` at `version`, if `copy` tells.
StreamId find_last_stream(const CopyDescription& copy, BytesView key, Version version) {
  for (const HeldRange& held : copy.ranges) {
    if (!held.is_complete || !held.range.contains(key)) continue;
    if (held.dropped_version == version + 1) return held.last_stream.value_or(kNoTeam);
    if (held.dropped_version == 0 && copy.point.version == version) return copy.team;
  }
  return kNoTeam;
}

// Whether the stream of `team` has the mutations of `key` right after `version`. The controls tell
// if there are any. Otherwise nothing has changed during the scan, which `last_stream` or the
// metadata may describe.
bool has_key_after(const SalvageSources& sources, TeamId team, const StreamScan& scan,
                   BytesView key, Version version, StreamId last_stream) {
  std::optional<bool> has_key;
  for (const RangeControl& control : scan.controls) {
    if (!control.range.contains(key)) continue;
    if (control.version > version) return has_key.value_or(control.is_held_before);
    has_key = control.is_held_after;
  }
  if (has_key.has_value()) return *has_key;
  if (team == last_stream) return true;
  const Version metadata_version =
      sources.get_forced_timeline().get_fork_version(kMetadataDeltaStream);
  if (metadata_version < scan.begin_version || metadata_version > scan.end_version) return false;
  const Shard& shard = sources.get_metadata().get_shards().find(key).value;
  return shard.owner == team || shard.destination == team;
}

// Returns the longest segment of `range` after `version`, which is empty if no stream has one.
StreamSegment find_segment(const SalvageSources& sources, const StreamScans& scans,
                           const KeyRange& range, Version version, StreamId last_stream) {
  StreamSegment longest{range, kNoTeam, version, version};
  for (const auto& [team, scan] : scans) {
    if (scan.begin_version > version ||
        !has_key_after(sources, team, scan, range.begin, version, last_stream))
      continue;
    const auto drop = std::ranges::find_if(scan.controls, [&](const RangeControl& control) {
      return control.version > version && !(control.is_held_before && control.is_held_after) &&
             control.range.contains(range.begin);
    });
    const Version end_version = drop == scan.controls.end() ? scan.end_version : drop->version - 1;
    if (end_version > longest.end_version) longest = {range, team, version, end_version};
  }
  return longest;
}

std::vector<StreamSegment> list_segments(const SalvageSources& sources, const StreamScans& scans,
                                         const KeyRange& range, Version version,
                                         StreamId last_stream) {
  std::vector<StreamSegment> segments;
  while (true) {
    StreamSegment segment = find_segment(sources, scans, range, version, last_stream);
    if (segment.end_version == version) return segments;
    version = segment.end_version;
    last_stream = segment.stream;
    segments.push_back(std::move(segment));
  }
}

RowContinuations predict_continued_rows(const Metadata& metadata, const ClusterState& state,
                                        const StreamScans& scans, CopyInventory& inventory) {
  const SalvageSources sources(metadata, state, inventory);
  RowContinuations continuations;
  for (const OutdatedRows& rows : list_outdated_rows(sources)) {
    CopyDescription& copy = inventory.at(rows.node).description;
    for (const KeyRange& range : split_at_moves(rows.range, metadata, scans, copy)) {
      const std::vector<StreamSegment> segments = list_segments(
          sources, scans, range, rows.version, find_last_stream(copy, range.begin, rows.version));
      if (segments.empty()) continue;
      const HeldRange continued{range, false, true, segments.back().end_version + 1};
      // Dropped rows whose age the history cannot confirm would be a worse source than before.
      if (!sources.get_range_version(continued, sources.get_row_version(copy)).is_exact) continue;
      copy.ranges.push_back(continued);
      ContinueRowsMessage& message = continuations[rows.node];
      message.copy_version = copy.point.version;
      message.segments.insert(message.segments.end(), segments.begin(), segments.end());
    }
  }
  return continuations;
}

// Adds the ranges for which `former` may become the source.
void add_former_copy(const SalvageSources& sources, const CopyDescription& former,
                     StreamScanPlan& plan) {
  const RowVersion copy_version = sources.get_row_version(former);
  for (const HeldRange& part : compare_former_ranges(sources, sources.find_sources(true), former)) {
    const RowVersion version = sources.get_range_version(part, copy_version);
    if (!part.is_complete || !can_continue_rows(sources, version)) continue;
    plan.row_versions.insert(version.shared_version);
    plan.teams.insert(former.team);
  }
}

}  // namespace

StreamScanPlan plan_stream_scans(const SalvageSources& sources) {
  StreamScanPlan plan{.forced_timeline = sources.get_forced_timeline()};
  for (const OutdatedRows& rows : list_outdated_rows(sources))
    plan.row_versions.insert(rows.version);
  for (const auto& [node, copy] : sources.get_inventory()) {
    for (const FormerCopy& former : copy.former_copies)
      add_former_copy(sources, former.description, plan);
  }
  if (plan.row_versions.empty()) return plan;
  for (const auto& [id, team] : sources.get_metadata().get_teams()) plan.teams.insert(id);
  for (const auto& [node, copy] : sources.get_inventory()) {
    const TeamId id = copy.description.team;
    if (id != kNoTeam) plan.teams.insert(id);
  }
  return plan;
}

RowContinuations predict_best_sources(const Metadata& metadata, const ClusterState& state,
                                      const StreamScans& scans, CopyInventory& inventory) {
  choose_former_copies(metadata, state, inventory, [&](CopyInventory& candidate) {
    predict_continued_rows(metadata, state, scans, candidate);
  });
  return predict_continued_rows(metadata, state, scans, inventory);
}

}  // namespace cirrus
