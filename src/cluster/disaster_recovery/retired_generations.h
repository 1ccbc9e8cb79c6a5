#pragma once

// A recovery can list a retired generation again, for copies that a restore has moved back.

#include <algorithm>

#include "protocol/cluster_state.h"

namespace cirrus {

// Returns null unless `history` lists the timelines of `generation` and of its successor.
inline const Timeline* find_next_timeline(const History& history, const Generation& generation) {
  const std::vector<Timeline>& timelines = history.timelines;
  const auto own = std::ranges::find(timelines, generation.start_version, &Timeline::start_version);
  return own == timelines.end() || std::next(own) == timelines.end() ? nullptr : &*std::next(own);
}

// False if a forced recovery has ended `generation`, because its plan has decided on those logs.
inline bool can_reinstate_generation(const History& history, const Generation& generation) {
  const Timeline* next = find_next_timeline(history, generation);
  return next != nullptr && next->group_fork_versions.empty();
}

}  // namespace cirrus
