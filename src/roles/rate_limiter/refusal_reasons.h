#pragma once

// The sentences in which `status` and `tenant status` explain why commits wait or fail.

#include "protocol/node_messages.h"
#include "roles/rate_limiter/team_lag.h"

namespace cirrus::rate_limiter {

// With a `tenant`, both describe only what affects that tenant.
void describe_team_lags(const TeamLags& lags, const Metadata& metadata,
                        std::optional<TenantId> tenant, std::vector<std::string>& reasons);
void describe_refused_growth(const ClusterView& view, const Metadata& metadata,
                             std::optional<TenantId> tenant, std::vector<std::string>& reasons);

}  // namespace cirrus::rate_limiter
