#include "roles/commit_proxy/write_pacer.h"

#include <algorithm>

#include "protocol/request_work.h"

namespace cirrus::commit_proxy {

Duration compute_write_duration(const CommitRequest& request, const Metadata& metadata,
                                const std::vector<TeamLimit>& limits) {
  double seconds = 0;
  for (const MutationView& mutation : request.mutations) {
    const Bytes key = make_absolute_key(request.tenant, mutation.key);
    if (key >= kAbsoluteKeyEnd) continue;
    const TeamId team = metadata.get_shards().find(key).value.owner;
    const auto limit = std::ranges::lower_bound(limits, team, {}, &TeamLimit::team);
    if (limit == limits.end() || limit->team != team) continue;
    seconds += static_cast<double>(compute_mutation_work(mutation)) / limit->bytes_per_second;
  }
  return from_seconds(seconds);
}

std::optional<Duration> WritePacer::schedule_write(TenantId tenant, Duration write_duration,
                                                   Duration max_delay, Instant now) {
  constexpr Duration kBurstDuration = 20ms;
  // The limit changes faster than this, so a longer debt would be based on a stale rate.
  constexpr Duration kMaxWriteDuration = 5s;
  if (write_duration == Duration()) return Duration();
  Instant& paid_time = paid_times_[tenant];
  const Duration delay = std::max(paid_time - now - kBurstDuration, Duration());
  if (delay > max_delay) return std::nullopt;
  paid_time = std::max(paid_time, now) + std::min(write_duration, kMaxWriteDuration);
  return delay;
}

}  // namespace cirrus::commit_proxy
