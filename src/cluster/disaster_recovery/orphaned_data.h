#pragma once

// Whether a storage copy may be the last one of some commits. A node and the controller both
// decide this, because either may have the later history.

#include "protocol/history.h"
#include "protocol/node_messages.h"

namespace cirrus {

inline bool has_lost_versions(const StorageProgress& copy, const History& history) {
  return !history.contains({copy.timeline, copy.committed_version}, copy.team);
}

// A member's stranded copy does not count if it is only outdated. A node may stop before it detects
// that its copy has lost versions.
inline bool is_unused_copy(const StorageProgress& copy, const History& history) {
  return copy.may_hold_lost_commits || (copy.is_stranded && copy.team == kNoTeam) ||
         (copy.timeline != 0 && has_lost_versions(copy, history));
}

}  // namespace cirrus
