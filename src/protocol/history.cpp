#include "protocol/history.h"

#include <algorithm>

namespace cirrus {

Version Timeline::get_fork_version(std::optional<StreamId> stream) const {
  if (group_fork_versions.empty()) return fork_version;
  if (!stream.has_value()) return std::ranges::min(group_fork_versions);
  return group_fork_versions[get_log_group_index(*stream, group_fork_versions.size())];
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
  if (!is_listed && point.timeline != 0 && point.version < forced_timeline.start_version) {
    return false;
  }
  const auto next = is_listed ? std::next(own) : timelines.begin();
  return next == timelines.end() || point.version <= next->get_fork_version(stream);
}

bool History::is_lost(Version version, std::optional<StreamId> stream) const {
  const auto skips_version = [&](const Timeline& timeline) {
    return timeline.get_fork_version(stream) < version && version < timeline.start_version;
  };
  return skips_version(forced_timeline) || std::ranges::any_of(timelines, skips_version);
}

}  // namespace cirrus
