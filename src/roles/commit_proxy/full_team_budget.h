#pragma once

#include "base/hash_map.h"
#include "roles/commit_proxy/leaky_bucket.h"

namespace cirrus::commit_proxy {

// The bytes of one kind that one proxy writes to teams that refuse growth, for commits that must go
// on there: the feed rows of clears, or rows that move, as those of a queue do. They take space
// until a trim or a compaction, so all proxies together write 2 MiB each second to one team. Light
// tenants share a quarter as much again, which the others cannot use.
class FullTeamBudget {
 public:
  struct Write {
    TeamId team = kNoTeam;
    TenantId tenant = 0;
    Version version = 0;
    size_t byte_count = 0;
  };

  explicit FullTeamBudget(size_t proxy_count)
      : heavy_rate_(static_cast<int64_t>(2 * kMebibyte / std::max<size_t>(proxy_count, 1))) {}

  bool can_admit(const Write& write) const;
  void charge_write(const Write& write);

 private:
  struct TeamBuckets {
    LeakyBucket heavy;
    LeakyBucket light;
    HashMap<TenantId, LeakyBucket> tenants;  // The parts of `light`.
  };

  bool is_light(const TeamBuckets& buckets, const Write& write) const;

  // In bytes per second.
  int64_t heavy_rate_;
  int64_t light_rate_ = heavy_rate_ / 4;
  int64_t tenant_rate_ = light_rate_ / 4;
  HashMap<TeamId, TeamBuckets> teams_;
};

}  // namespace cirrus::commit_proxy
