#pragma once

#include <memory>

#include "cluster/role.h"

namespace cirrus {

struct RateLimiterOptions {
  Duration poll_interval = 200ms;
  // The commit proxies are told of a team while most of its members lag by more than this.
  Duration max_team_lag = 250ms;
};

// Divides the tenants' rate quotas, finds lagging teams, and describes the load.
// It keeps no durable state, and the cluster keeps running while it is down.
std::unique_ptr<Role> start_rate_limiter(RoleContext context, const RateLimiterOptions& options,
                                         rpc::ServiceId service);

}  // namespace cirrus
