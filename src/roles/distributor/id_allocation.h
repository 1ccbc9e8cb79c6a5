#pragma once

// The counters in the metadata go back when a recovery loses deltas, while storage nodes, clients
// and credentials keep the lost ids. New ids therefore skip ahead.

#include <algorithm>

#include "protocol/cluster_state.h"
#include "protocol/metadata.h"

namespace cirrus::distributor {

inline uint64_t choose_next_tenant_number(const Metadata& metadata, const ClusterState& state) {
  const Version start_version = state.generations.back().start_version;
  return std::max(metadata.get_next_tenant_number(), state.get_min_tenant_number(start_version));
}

// Sets `follows_fork` of each PutTenant in `changes`, which apply to `metadata`.
void mark_tenant_forks(std::vector<MetadataChange>& changes, const Metadata& metadata,
                       const ClusterState& state);

// Team ids have 32 bits and operators read them, so they skip only where commits may have been
// lost: by more than the teams that a lost history can have formed, and by a random count.
inline TeamId skip_team_ids(TeamId id, Random& random) {
  constexpr int64_t kMinSkippedIdCount = 10'000;
  constexpr int64_t kMaxSkippedIdCount = 1'000'000;
  return id + static_cast<TeamId>(random.draw_between(kMinSkippedIdCount, kMaxSkippedIdCount));
}

inline TeamId choose_next_team_id(const Metadata& metadata, const History& history,
                                  Random& random) {
  const std::map<TeamId, Team>& teams = metadata.get_teams();
  const bool is_counter_current =
      teams.empty() || teams.rbegin()->second.created_version >= history.branch_version;
  if (is_counter_current) return metadata.get_next_team_id();
  return skip_team_ids(metadata.get_next_team_id(), random);
}

}  // namespace cirrus::distributor
