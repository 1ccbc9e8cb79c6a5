#pragma once

#include <map>

#include "cluster/quotas/tenant_meter.h"

namespace cirrus::commit_proxy {

// What one proxy knows of how storage teams keep up with their streams: from their members'
// answers, and from the rate limiter's findings in a TenantMeter.
class TeamProgress {
 public:
  TeamProgress(RoleContext context, const TenantMeter& meter, Duration max_storage_lag);

  // A team lags if the rate limiter says so, and for 5 s after the last charge that it has delayed.
  bool has_lagging_teams();
  bool is_lagging(TeamId team) const {
    return lag_expiry_times_.contains(team) || meter_.is_team_lagging(team);
  }

  // Returns once the ready members of each team have applied the committed `version`, or after a
  // second. It does not wait for a failed member, nor long for a slow one, because reads avoid
  // both. Unless `should_ask_all` is set, it asks only the teams that the rate limiter reports.
  Task<> wait_until_applied(std::vector<TeamId> teams, Version version, bool should_ask_all);

  // Returns the earliest time for the refund of committed work. While a member catches up, the work
  // of heavy writers gets half of the rate that the team had before.
  Instant schedule_refund(const std::vector<TeamId>& teams, size_t work_bytes, bool is_heavy);

 private:
  struct TeamRate {
    double recent_bytes = 0;  // Decays exponentially.
    Instant update_time;
    std::optional<double> max_bytes_per_second;  // Set while a member catches up.
    Instant next_refund_time;
  };

  Instant get_time() const { return context_.runtime.get_time(); }
  // Both return whether a member has confirmed the version.
  Task<bool> wait_for_team(TeamId team, Version version);
  Task<bool> ask_members(TeamId team_id, Version version, Duration slow_member_timeout);
  Task<> probe_team(TeamId team, Version version);

  RoleContext context_;
  const TenantMeter& meter_;
  Duration max_storage_lag_;
  std::map<TeamId, Instant> lag_expiry_times_;
  // The teams that keep up according to the rate limiter, but do not answer this proxy. The value
  // tells whether a probe is running.
  std::map<TeamId, bool> unreachable_teams_;
  HashMap<TeamId, TeamRate> rates_;
  TaskGroup tasks_;
};

}  // namespace cirrus::commit_proxy
