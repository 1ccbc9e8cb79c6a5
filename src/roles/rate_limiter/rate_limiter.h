#pragma once

#include <memory>

#include "cluster/role.h"

namespace cirrus {

struct RateLimiterOptions {
  Duration poll_interval = 200ms;
  // Writes to a team slow down while most of its members exceed either threshold.
  Duration max_team_lag = 250ms;
  uint64_t max_team_queued_bytes = 512 * kMebibyte;
  // Backpressure leaves each tenant at least this write rate.
  double min_tenant_bytes_per_second = 32 * kKibibyte;
};

// Divides the tenants' rate quotas, slows the writes to lagging teams, and describes the load.
// It keeps no durable state, and the cluster runs without limits while it is down.
std::unique_ptr<Role> start_rate_limiter(RoleContext context, const RateLimiterOptions& options,
                                         rpc::ServiceId service);

}  // namespace cirrus
