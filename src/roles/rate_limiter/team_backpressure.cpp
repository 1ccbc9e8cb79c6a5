#include "roles/rate_limiter/team_backpressure.h"

#include <algorithm>

#include "base/probe.h"

namespace cirrus::rate_limiter {

namespace {

constexpr double kDecreaseFactor = 0.7;
constexpr double kIncreaseFactor = 1.15;
// A backlog counts as shrinking once it falls to this fraction between two updates.
constexpr double kRequiredPressureRatio = 0.95;
// A limit that the heaviest tenant uses less than this fraction of is removed.
constexpr double kMinLimitUtilization = 0.25;

template <typename Value>
Value find_lower_median(std::vector<Value> values) {
  std::ranges::sort(values);
  return values[(values.size() - 1) / 2];
}

}  // namespace

std::map<TeamId, TeamBacklog> measure_backlogs(const std::vector<NodeStatus>& nodes,
                                               const Metadata& metadata,
                                               const Generation& generation,
                                               Version committed_version) {
  HashMap<NodeId, const NodeStatus*> statuses;
  for (const NodeStatus& node : nodes) {
    if (node.is_alive && node.report.storage.has_value()) statuses[node.report.node.id] = &node;
  }
  std::map<TeamId, TeamBacklog> backlogs;
  for (const auto& [id, team] : metadata.get_teams()) {
    std::vector<Duration> lags;
    std::vector<uint64_t> queue_sizes;
    for (const TeamMember& member : team.members) {
      const auto status = statuses.find(member.node.id);
      if (!member.is_ready || status == statuses.end()) continue;
      const StorageProgress& progress = *status->second->report.storage;
      const Version version_lag =
          committed_version - std::max(progress.applied_version, generation.start_version);
      lags.push_back(Duration(1s) / kVersionsPerSecond * version_lag - status->second->silence);
      queue_sizes.push_back(progress.queued_bytes);
    }
    if (lags.empty()) continue;
    backlogs[id] = {std::max(find_lower_median(lags), Duration()), find_lower_median(queue_sizes)};
  }
  return backlogs;
}

double TeamBackpressure::compute_pressure(const TeamBacklog& backlog) const {
  return std::max(to_seconds(backlog.lag) / to_seconds(options_.max_team_lag),
                  static_cast<double>(backlog.queued_bytes) /
                      static_cast<double>(options_.max_team_queued_bytes));
}

void TeamBackpressure::update(const std::map<TeamId, TeamBacklog>& backlogs,
                              double max_tenant_bytes_per_second) {
  std::map<TeamId, Limit> limits;
  for (const auto& [team, backlog] : backlogs) {
    const double pressure = compute_pressure(backlog);
    const auto previous = limits_.find(team);
    if (previous == limits_.end() && pressure <= 1) continue;
    CIRRUS_PROBE("a lagging team limits writes");
    Limit limit = previous == limits_.end() ? Limit{max_tenant_bytes_per_second} : previous->second;
    if (pressure <= 1) {
      if (max_tenant_bytes_per_second < limit.bytes_per_second * kMinLimitUtilization) continue;
      limit.bytes_per_second *= kIncreaseFactor;
    } else if (pressure >= compute_pressure(limit.backlog) * kRequiredPressureRatio) {
      limit.bytes_per_second =
          std::min(limit.bytes_per_second, max_tenant_bytes_per_second) * kDecreaseFactor;
    }
    limits[team] = {std::max(limit.bytes_per_second, options_.min_tenant_bytes_per_second),
                    backlog};
  }
  limits_ = std::move(limits);
}

std::vector<TeamLimit> TeamBackpressure::get_limits(size_t commit_proxy_count) const {
  std::vector<TeamLimit> limits;
  limits.reserve(limits_.size());
  for (const auto& [team, limit] : limits_) {
    limits.push_back({team, limit.bytes_per_second / static_cast<double>(commit_proxy_count)});
  }
  return limits;
}

std::vector<std::string> TeamBackpressure::describe_limits() const {
  std::vector<std::string> reasons;
  reasons.reserve(limits_.size());
  for (const auto& [team, limit] : limits_) {
    reasons.push_back(fmt::format(
        "storage team {} lags by {:.2f} s with {} MiB queued; each tenant may write {:.0f} KiB/s "
        "to it",
        team, to_seconds(limit.backlog.lag), limit.backlog.queued_bytes / kMebibyte,
        limit.bytes_per_second / kKibibyte));
  }
  return reasons;
}

}  // namespace cirrus::rate_limiter
