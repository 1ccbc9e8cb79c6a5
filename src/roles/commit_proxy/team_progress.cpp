#include "roles/commit_proxy/team_progress.h"

#include <algorithm>
#include <cmath>

#include "base/probe.h"
#include "protocol/backpressure_messages.h"
#include "runtime/combinators.h"

namespace cirrus::commit_proxy {

namespace {

constexpr Duration kApplyTimeout = 1s;
// After one member has applied the version, the others get this long.
constexpr Duration kSlowMemberTimeout = 20ms;
// If they are the majority, this slows a bulk writer until they catch up, but no ordinary tenant.
constexpr Duration kSlowMajorityTimeout = 200ms;

// A team that confirms nothing takes this much from a tenant in each timeout, whatever the size of
// its commits.
constexpr size_t kBytesPerAttempt = 128 * kKibibyte;

constexpr Duration kLagLifetime = 5s;

// Storage persists in bursts of several seconds, so a team's rate is an average over this time.
constexpr double kRateSeconds = 20;
constexpr double kMinTenantBytesPerSecond = 256 * kKibibyte;

}  // namespace

TeamProgress::TeamProgress(RoleContext context, const TenantMeter& meter, Duration max_storage_lag)
    : context_(context),
      meter_(meter),
      max_storage_lag_(max_storage_lag),
      tasks_(context.runtime.get_scheduler()) {}

bool TeamProgress::has_lagging_teams() {
  std::erase_if(lag_expiry_times_, [&](const auto& entry) { return entry.second < get_time(); });
  return !lag_expiry_times_.empty() || meter_.has_lagging_teams();
}

Task<> TeamProgress::wait_until_applied(std::vector<TeamId> teams, Version version,
                                        size_t work_bytes, bool should_ask_all) {
  std::vector<Task<bool>> waits;
  for (const TeamId team : teams) {
    if (should_ask_all || meter_.is_team_lagging(team))
      waits.push_back(wait_repeatedly(team, version, 1 + work_bytes / kBytesPerAttempt));
  }
  if (waits.empty()) co_return;
  CIRRUS_PROBE("a tenant's credit waits for storage");
  static_cast<void>(co_await run_all(std::move(waits)));
}

Task<bool> TeamProgress::wait_repeatedly(TeamId team, Version version, size_t attempt_count) {
  while (true) {
    const bool is_applied = co_await wait_for_team(team, version);
    if (is_applied || --attempt_count == 0 || is_keeping_up(team)) co_return is_applied;
  }
}

Task<bool> TeamProgress::wait_for_team(TeamId team, Version version) {
  if (const auto entry = unreachable_teams_.find(team);
      entry != unreachable_teams_.end() && is_keeping_up(team)) {
    if (!std::exchange(entry->second, true)) tasks_.spawn(probe_team(team, version));
    co_return false;
  }
  const Instant start_time = get_time();
  const bool is_reported = meter_.is_team_lagging(team);
  if (is_reported) lag_expiry_times_[team] = start_time + kLagLifetime;
  const bool is_applied =
      co_await ask_members(team, version, is_reported ? kSlowMajorityTimeout : kSlowMemberTimeout);
  if (is_applied) {
    unreachable_teams_.erase(team);
  } else if (!is_reported && is_keeping_up(team)) {
    CIRRUS_PROBE("a commit proxy cannot reach a team that keeps up");
    unreachable_teams_.try_emplace(team, false);
  } else {
    // The calls to a dead team fail at once, which must not return the credit sooner.
    co_await sleep_for(start_time + kApplyTimeout - get_time());
  }
  // A limit that works keeps the lag below the threshold at which the rate limiter reports it.
  if (lag_expiry_times_.contains(team) ? get_time() - start_time > max_storage_lag_ / 4
                                       : !is_applied && !is_keeping_up(team)) {
    lag_expiry_times_[team] = get_time() + kLagLifetime;
  }
  co_return is_applied;
}

Task<> TeamProgress::probe_team(TeamId team, Version version) {
  if (co_await ask_members(team, version, 0s)) {
    unreachable_teams_.erase(team);
    co_return;
  }
  co_await sleep_for(kApplyTimeout);
  const auto entry = unreachable_teams_.find(team);
  if (entry != unreachable_teams_.end()) entry->second = false;
}

Task<bool> TeamProgress::ask_members(TeamId team_id, Version version,
                                     Duration slow_member_timeout) {
  const Team* team = context_.metadata.get_metadata().find_team(team_id);
  if (team == nullptr) co_return true;
  Condition answered;
  std::vector<rpc::Call<rpc::Empty>> calls;
  for (const TeamMember& member : team->members) {
    if (!member.is_ready) continue;
    calls.push_back(
        context_.transport.call(member.node.get_storage_endpoint(), AwaitAppliedRequest{version}));
    calls.back().set_listener(answered);
  }
  bool is_applied = calls.empty();
  Instant deadline = get_time() + kApplyTimeout;
  while (!calls.empty() && get_time() < deadline) {
    co_await answered.wait(deadline - get_time());
    std::erase_if(calls, [&](rpc::Call<rpc::Empty>& call) {
      if (!call.is_ready()) return false;
      if (call.take_result().is_ok()) {
        is_applied = true;
        deadline = std::min(deadline, get_time() + slow_member_timeout);
      }
      return true;
    });
  }
  co_return is_applied;
}

Instant TeamProgress::schedule_refund(const std::vector<TeamId>& teams, TenantId tenant,
                                      size_t work_bytes) {
  const Instant now = get_time();
  const auto byte_count = static_cast<double>(work_bytes);
  Instant refund_time = now;
  for (const TeamId team : teams) {
    TeamRate& rate = rates_[team];
    rate.recent_bytes *=
        std::exp(-to_seconds(now - std::exchange(rate.update_time, now)) / kRateSeconds);
    rate.recent_bytes += byte_count;
    if (!meter_.is_member_catching_up(team)) {
      rate.max_bytes_per_second.reset();
      rate.refund_times.clear();
      continue;
    }
    CIRRUS_PROBE("a writer yields to a member that catches up");
    if (!rate.max_bytes_per_second.has_value()) {
      rate.max_bytes_per_second = rate.recent_bytes / kRateSeconds / 2;
    }
    std::erase_if(rate.refund_times, [now](const auto& entry) { return entry.second < now; });
    Instant& tenant_time = rate.refund_times.try_emplace(tenant, now).first->second;
    const double share = *rate.max_bytes_per_second / static_cast<double>(rate.refund_times.size());
    tenant_time += from_seconds(byte_count / std::max(share, kMinTenantBytesPerSecond));
    refund_time = std::max(refund_time, tenant_time);
    lag_expiry_times_[team] = now + kLagLifetime;
  }
  return refund_time;
}

}  // namespace cirrus::commit_proxy
