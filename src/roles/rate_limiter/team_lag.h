#pragma once

#include <map>
#include <vector>

#include "protocol/controller_messages.h"
#include "protocol/metadata.h"

namespace cirrus::rate_limiter {

using TeamLags = std::map<TeamId, Duration>;
using MemberLags = std::map<std::pair<TeamId, NodeId>, Duration>;

// The lag of a team whose ready members are all down.
inline constexpr Duration kUnboundedLag = Duration::max();

// Returns how far each live member of a team is behind `committed_version`.
MemberLags measure_member_lags(const std::vector<NodeStatus>& nodes, const Metadata& metadata,
                               const Generation& generation, Version committed_version);

// Returns the lag of the median live, ready member of each team. A minority of slow members does
// not count, because reads avoid them.
TeamLags compute_team_lags(const MemberLags& member_lags, const Metadata& metadata);

// Finds the members that are far behind a teammate, and apply their stream about as fast as it
// grows. They catch up only if the team's writers slow down. A faster member needs no help, and a
// much slower one must not set the rate of its team.
class CatchUpDetector {
 public:
  void record_lags(MemberLags lags, Instant now);

  // Sorted.
  std::vector<TeamId> list_teams() const;

 private:
  struct Observation {
    Instant start_time;
    Duration start_lag{};
    bool needs_help = false;
    Instant last_behind_time = start_time;
  };

  std::map<MemberLags::key_type, Observation> observations_;
};

}  // namespace cirrus::rate_limiter
