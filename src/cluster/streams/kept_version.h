#pragma once

#include "protocol/cluster_state.h"

namespace cirrus {

// Returns the last version that a reader of `stream` must keep once it learns of `state`. It has
// received the versions in (committed.version, delivered_version] without hearing that they have
// committed. If the logs have lost them, it may hold the last copy of acknowledged commits.
Version find_kept_version(const ClusterState& state, StreamId stream, const HistoryPoint& committed,
                          Version delivered_version);

}  // namespace cirrus
