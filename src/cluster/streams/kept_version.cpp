#include "cluster/streams/kept_version.h"

#include <algorithm>

namespace cirrus {
namespace {

bool are_all_logs_lost(const ClusterState& state, Version start_version) {
  const auto generation =
      std::ranges::find(state.generations, start_version, &Generation::start_version);
  return generation != state.generations.end() &&
         std::ranges::all_of(generation->log_groups, [](const LogGroup& group) {
           return group.last_readable_version.has_value();
         });
}

}  // namespace

Version find_kept_version(const ClusterState& state, StreamId stream, const HistoryPoint& committed,
                          Version delivered_version) {
  const std::vector<Timeline>& timelines = state.history.timelines;
  const auto own = std::ranges::find(timelines, committed.timeline, &Timeline::start_version);
  if (own == timelines.end() || std::next(own) == timelines.end()) {
    return state.history.contains(committed, stream) ? committed.version : delivered_version;
  }
  const Timeline& next = *std::next(own);
  // In these cases, the recovery version is no upper bound of the acknowledged versions.
  if (committed.version > next.fork_version ||
      (next.fork_version == own->start_version && are_all_logs_lost(state, own->start_version))) {
    return delivered_version;
  }
  const bool is_forced = !next.group_fork_versions.empty();
  if (!is_forced) return committed.version;
  return std::min(delivered_version,
                  std::max(next.fork_version, next.forecast_version.value_or(0)));
}

}  // namespace cirrus
