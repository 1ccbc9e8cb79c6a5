#pragma once

// The newest version of an accepted plan can exceed the version at which its recovery has ended a
// stream. If the copies with that version are lost before the plan is applied, the logs of the
// ended generation may return, and then bring the older copies up to it.
//
// Invariant: no published fork version changes. Such a copy stays on the timeline of the ended
// generation, like the copies that it replaces, and reads only what an accepted plan has recorded.

#include <optional>

#include "protocol/cluster_state.h"

namespace cirrus {

// Where the first lossy recovery whose plan is unapplied has ended one stream.
struct UnappliedFork {
  const Generation* generation = nullptr;  // The one that this recovery has ended.
  Version fork_version = 0;
  Version log_version = 0;     // The last one that its logs supplied at the last acceptance.
  Version newest_version = 0;  // Of the accepted plans.

  // Whether a copy at `point` has the stream up to the fork, and has not followed the recovery.
  bool is_reached_by(const HistoryPoint& point) const {
    return point.timeline == generation->start_version && point.version >= fork_version;
  }

  Version get_end_version() const { return std::min(log_version, newest_version); }

  // Whether the logs continue a copy at `point` towards get_end_version().
  bool continues_copy(const HistoryPoint& point) const {
    return is_reached_by(point) && point.version < get_end_version();
  }
};

// The result refers to `state`.
std::optional<UnappliedFork> find_unapplied_fork(const ClusterState& state, StreamId stream);

// Returns a private view in which `fork.generation` ends at fork.get_end_version(), and no recovery
// has given up its logs.
ClusterView make_view_of_returned_logs(const ClusterState& state, const UnappliedFork& fork);

}  // namespace cirrus
