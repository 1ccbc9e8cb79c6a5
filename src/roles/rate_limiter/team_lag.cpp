#include "roles/rate_limiter/team_lag.h"

#include <algorithm>

namespace cirrus::rate_limiter {

TeamLags measure_team_lags(const std::vector<NodeStatus>& nodes, const Metadata& metadata,
                           const Generation& generation, Version committed_version) {
  HashMap<NodeId, const NodeStatus*> statuses;
  for (const NodeStatus& node : nodes) {
    if (node.is_alive && node.report.storage.has_value()) statuses[node.report.node.id] = &node;
  }
  TeamLags team_lags;
  for (const auto& [id, team] : metadata.get_teams()) {
    std::vector<Duration> lags;
    for (const TeamMember& member : team.members) {
      const auto status = statuses.find(member.node.id);
      if (!member.is_ready || status == statuses.end()) continue;
      const StorageProgress& progress = *status->second->report.storage;
      const Version version_lag =
          committed_version - std::max(progress.applied_version, generation.start_version);
      lags.push_back(Duration(1s) / kVersionsPerSecond * version_lag - status->second->silence);
    }
    if (lags.empty()) continue;
    std::ranges::sort(lags);
    team_lags[id] = lags[(lags.size() - 1) / 2];
  }
  return team_lags;
}

}  // namespace cirrus::rate_limiter
