#include "roles/rate_limiter/team_lag.h"

#include <algorithm>

namespace cirrus::rate_limiter {
namespace {

// A member is behind from the first lag, and has caught up at the second.
constexpr Duration kBehindLag = 2s;
constexpr Duration kCaughtUpLag = 500ms;
// A member that has just caught up still has a full memory to persist.
constexpr Duration kSettlingDuration = 20s;
// Storage persists in bursts of several seconds.
constexpr Duration kMinObservationDuration = 10s;
// A member's speed is the time span of the stream that it applies in a second.
constexpr double kMinHelpedSpeed = 0.5;
constexpr double kMaxHelpedSpeed = 1.5;
constexpr double kMinSustainedSpeed = 0.25;

}  // namespace

MemberLags measure_member_lags(const std::vector<NodeStatus>& nodes, const Metadata& metadata,
                               const Generation& generation, Version committed_version) {
  HashMap<NodeId, const NodeStatus*> statuses;
  for (const NodeStatus& node : nodes) {
    if (node.is_alive && node.report.storage.has_value()) statuses[node.report.node.id] = &node;
  }
  MemberLags lags;
  for (const auto& [id, team] : metadata.get_teams()) {
    for (const TeamMember& member : team.members) {
      const auto status = statuses.find(member.node.id);
      if (status == statuses.end()) continue;
      const StorageProgress& progress = *status->second->report.storage;
      const Version version_lag =
          committed_version - std::max(progress.applied_version, generation.start_version);
      lags[{id, member.node.id}] =
          Duration(1s) / kVersionsPerSecond * version_lag - status->second->silence;
    }
  }
  return lags;
}

TeamLags compute_team_lags(const MemberLags& member_lags, const Metadata& metadata) {
  TeamLags team_lags;
  for (const auto& [id, team] : metadata.get_teams()) {
    std::vector<Duration> lags;
    for (const TeamMember& member : team.members) {
      if (!member.is_ready) continue;
      team_lags[id] = kUnboundedLag;
      const auto lag = member_lags.find({id, member.node.id});
      if (lag != member_lags.end()) lags.push_back(lag->second);
    }
    if (lags.empty()) continue;
    std::ranges::sort(lags);
    team_lags[id] = lags[(lags.size() - 1) / 2];
  }
  return team_lags;
}

void CatchUpDetector::record_lags(MemberLags lags, Instant now) {
  // The credits already limit the writers of a team that lags as a whole.
  TeamLags min_lags;
  for (const auto& [member, lag] : lags) {
    Duration& min_lag = min_lags.try_emplace(member.first, lag).first->second;
    min_lag = std::min(min_lag, lag);
  }
  for (auto& [member, lag] : lags) lag -= min_lags.at(member.first);

  std::erase_if(observations_, [&](const auto& entry) {
    const auto lag = lags.find(entry.first);
    const Observation& observation = entry.second;
    return lag == lags.end() ||
           (lag->second < kCaughtUpLag &&
            (!observation.needs_help || now - observation.last_behind_time >= kSettlingDuration));
  });
  for (const auto& [member, lag] : lags) {
    if (lag < kBehindLag) continue;
    Observation& observation = observations_.try_emplace(member, now, lag).first->second;
    observation.last_behind_time = now;
    const Duration duration = now - observation.start_time;
    if (duration < kMinObservationDuration) continue;
    const double speed = 1 - to_seconds(lag - observation.start_lag) / to_seconds(duration);
    observation.needs_help = observation.needs_help
                                 ? speed >= kMinSustainedSpeed
                                 : speed >= kMinHelpedSpeed && speed < kMaxHelpedSpeed;
    if (!observation.needs_help) observation = {now, lag};
  }
}

std::vector<TeamId> CatchUpDetector::list_teams() const {
  std::vector<TeamId> teams;
  for (const auto& [member, observation] : observations_) {
    if (observation.needs_help && (teams.empty() || teams.back() != member.first)) {
      teams.push_back(member.first);
    }
  }
  return teams;
}

}  // namespace cirrus::rate_limiter
