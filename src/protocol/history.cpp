#include "protocol/history.h"

#include <algorithm>

namespace cirrus {

Version Timeline::get_fork_version(std::optional<StreamId> stream) const {
  if (group_fork_versions.empty()) return fork_version;
  if (!stream.has_value()) return std::ranges::min(group_fork_versions);
  return group_fork_versions[get_log_group_index(*stream, group_fork_versions.size())];
}

bool Timeline::is_lossless() const {
  // Disk formats 1 and 2 record the kind only in the size of the jump.
  if (!recovery_kind.has_value()) return start_version - fork_version < kUnprovenJump;
  return recovery_kind == RecoveryKind::lossless;
}

HistoryPosition History::get_position() const {
  const Version timeline = timelines.empty() ? 0 : timelines.back().start_version;
  return {lineage, {timeline, timeline}};
}

bool History::lacks_timeline(Version start_version) const {
  if (start_version == 0) return false;
  if (!timelines.empty() && start_version <= timelines.front().fork_version) {
    return is_lost(start_version);
  }
  return std::ranges::count(timelines, start_version, &Timeline::start_version) == 0;
}

HistoryPoint History::locate_version(Version version, StreamId stream) const {
  HistoryPoint point{.version = version};
  for (const Timeline& timeline : timelines) {
    if (timeline.get_fork_version(stream) < version) point.timeline = timeline.start_version;
  }
  return point;
}

bool History::contains(const HistoryPoint& point, StreamId stream) const {
  const auto own = std::ranges::find(timelines, point.timeline, &Timeline::start_version);
  const bool is_listed = own != timelines.end();
  // An unlisted timeline counts as an ancestor of the oldest one, unless it may have been lost.
  if (!is_listed) {
    const Version min_version = std::max(forced_timeline.start_version, unlisted_branch_version);
    if (point.timeline != 0 && point.version < min_version) return false;
    if (point.timeline <= point.version && is_lost(point.version, stream)) return false;
  }
  const auto next = is_listed ? std::next(own) : timelines.begin();
  return next == timelines.end() || point.version <= next->get_fork_version(stream);
}

bool History::is_lost(Version version, std::optional<StreamId> stream) const {
  const auto skips_version = [&](const Timeline& timeline) {
    return timeline.skips_version(version, stream);
  };
  return skips_version(forced_timeline) || std::ranges::any_of(timelines, skips_version) ||
         std::ranges::any_of(retired_branches, skips_version);
}

bool History::has_unseen_records(rpc::ServiceId log, Version last_version) const {
  const auto omits_records = [&](const Timeline& timeline) {
    return last_version > timeline.fork_version &&
           std::ranges::count(timeline.unproven_logs, log) > 0;
  };
  return std::ranges::any_of(timelines, omits_records) ||
         std::ranges::any_of(retired_branches, omits_records);
}

Version History::find_branch_before(Version start_version) const {
  Version version = retired_branches.empty() ? 0 : retired_branches.back().start_version;
  for (const Timeline& timeline : timelines) {
    if (!timeline.is_lossless() && timeline.start_version < start_version)
      version = timeline.start_version;
  }
  return std::max(version, unlisted_branch_version);
}

const Timeline& History::find_forced_timeline_after(Version version) const {
  const auto timeline = std::ranges::find_if(timelines, [&](const Timeline& candidate) {
    const bool is_forced = !candidate.group_fork_versions.empty();
    return is_forced && candidate.start_version > version;
  });
  return timeline == timelines.end() ? forced_timeline : *timeline;
}

IncarnationRelation compare_with_history(const HistoryPosition& own, const History& peer) {
  using enum IncarnationRelation;
  const IncarnationRelation relation = compare_incarnations(
      own.lineage, std::max(own.point.timeline, own.point.version), peer.lineage);
  if (relation != same && relation != may_move) return relation;
  if (!peer.lacks_timeline(own.point.timeline)) return relation;
  const Incarnation* child = peer.lineage.find_child(own.lineage.get_id());
  const bool has_begun = child != nullptr ? !child->is_pending()
                                          : own.lineage.is_pending() && !peer.lineage.is_pending();
  return has_begun ? must_fence : peer_is_outdated;
}

bool may_follow_history(const HistoryPosition& own, const History& peer) {
  const IncarnationRelation relation = compare_with_history(own, peer);
  return relation == IncarnationRelation::same || relation == IncarnationRelation::may_move;
}

bool have_histories_forked(const History& left, const History& right) {
  return !may_follow_history(left.get_position(), right) &&
         !may_follow_history(right.get_position(), left);
}

}  // namespace cirrus
