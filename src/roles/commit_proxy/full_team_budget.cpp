#include "roles/commit_proxy/full_team_budget.h"

namespace cirrus::commit_proxy {
namespace {

constexpr int64_t kBurstSeconds = 4;

bool has_room(const LeakyBucket& bucket, Version version, int64_t rate, size_t byte_count = 0) {
  return bucket.get_bytes(version, rate) + static_cast<int64_t>(byte_count) < kBurstSeconds * rate;
}

}  // namespace

bool FullTeamBudget::is_light(const TeamBuckets& buckets, const Write& write) const {
  const auto tenant = buckets.tenants.find(write.tenant);
  return has_room(buckets.light, write.version, light_rate_) &&
         has_room(tenant == buckets.tenants.end() ? LeakyBucket() : tenant->second, write.version,
                  tenant_rate_, write.byte_count);
}

// Any room for heavy writes admits one of any size.
bool FullTeamBudget::can_admit(const Write& write) const {
  const auto team = teams_.find(write.team);
  return team == teams_.end() || is_light(team->second, write) ||
         has_room(team->second.heavy, write.version, heavy_rate_);
}

void FullTeamBudget::charge_write(const Write& write) {
  TeamBuckets& buckets = teams_[write.team];
  const auto byte_count = static_cast<int64_t>(write.byte_count);
  if (!is_light(buckets, write)) {
    return buckets.heavy.add_bytes(byte_count, write.version, heavy_rate_);
  }
  buckets.light.add_bytes(byte_count, write.version, light_rate_);
  buckets.tenants[write.tenant].add_bytes(byte_count, write.version, tenant_rate_);
}

}  // namespace cirrus::commit_proxy
