#pragma once

// Ballots, generation ids and membership numbers repeat after a restore from snapshots. Only the
// timelines show whether two cluster states belong to one history.

#include "protocol/cluster_state.h"

namespace cirrus {

// Whether neither history extends the other, and a recovery that may have lost commits separates
// them. Returns false if the recorded timelines do not prove it.
bool have_histories_forked(const History& left, const History& right);

// Whether `history` is known not to include the branch that starts at `branch_version`.
bool lacks_branch(const History& history, Version branch_version);

// Whether `history` has had a branch since it forked from `other`. It may then be a restore that
// has replaced `other`, whatever their epochs and stamps are.
bool has_conflicting_branch(const History& history, const History& other);

// Returns 0 before the first recovery.
inline GenerationId get_last_generation(const ClusterState& state) {
  return state.generations.empty() ? 0 : state.generations.back().id;
}

// The nodes that are the likeliest to know a successor of `state`. It may repeat an address.
std::vector<Address> list_coordinators_and_logs(const ClusterState& state);

}  // namespace cirrus
