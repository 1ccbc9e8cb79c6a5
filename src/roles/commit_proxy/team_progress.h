#pragma once

#include <algorithm>
#include <functional>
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
  // second for each 128 KiB of `work_bytes`. It does not wait for a failed member, nor long for a
  // slow one, because reads avoid both. Unless `should_ask_all` is set, it asks only the teams that
  // the rate limiter reports.
  Task<> wait_until_applied(std::vector<TeamId> teams, Version version, size_t work_bytes,
                            bool should_ask_all);

  // Returns the earliest time for the refund of committed work. While a member catches up, the
  // tenants share half of the rate that the team had before. One below its share never waits long.
  Instant schedule_refund(const std::vector<TeamId>& teams, TenantId tenant, size_t work_bytes);

  // If false, the results of schedule_refund() no longer apply.
  bool is_any_member_catching_up(const std::vector<TeamId>& teams) const {
    return std::ranges::any_of(teams,
                               std::bind_front(&TenantMeter::is_member_catching_up, &meter_));
  }

 private:
  struct TeamRate {
    double recent_bytes = 0;  // Decays exponentially.
    Instant update_time;
    std::optional<double> max_bytes_per_second;  // Set while a member catches up.
    std::map<TenantId, Instant> refund_times;    // The last of each tenant that waits.
  };

  bool is_keeping_up(TeamId team) const {
    return meter_.has_rate_limiter() && !meter_.is_team_lagging(team);
  }
  Instant get_time() const { return context_.runtime.get_time(); }
  // These return whether a member has confirmed the version.
  Task<bool> wait_for_team(TeamId team, Version version);
  Task<bool> wait_repeatedly(TeamId team, Version version, size_t attempt_count);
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
