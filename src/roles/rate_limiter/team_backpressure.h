#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/controller_messages.h"
#include "protocol/metadata.h"
#include "protocol/rate_limiter_messages.h"
#include "roles/rate_limiter/rate_limiter.h"

namespace cirrus::rate_limiter {

// How far a team is behind. A minority of slow members does not count: reads avoid them.
struct TeamBacklog {
  Duration lag{};
  uint64_t queued_bytes = 0;
};

// Leaves out teams with no live, ready member.
std::map<TeamId, TeamBacklog> measure_backlogs(const std::vector<NodeStatus>& nodes,
                                               const Metadata& metadata,
                                               const Generation& generation,
                                               Version committed_version);

// Limits the rate at which any one tenant writes to a lagging team. The limit starts at the rate
// of the heaviest tenant and falls until the backlog shrinks, so light tenants are slowed last.
class TeamBackpressure {
 public:
  explicit TeamBackpressure(const RateLimiterOptions& options) : options_(options) {}

  void update(const std::map<TeamId, TeamBacklog>& backlogs, double max_tenant_bytes_per_second);

  size_t get_limited_team_count() const { return limits_.size(); }
  std::vector<TeamLimit> get_limits(size_t commit_proxy_count) const;
  std::vector<std::string> describe_limits() const;

 private:
  struct Limit {
    double bytes_per_second = 0;
    TeamBacklog backlog;
  };

  // 1 at the threshold.
  double compute_pressure(const TeamBacklog& backlog) const;

  RateLimiterOptions options_;
  std::map<TeamId, Limit> limits_;
};

}  // namespace cirrus::rate_limiter
