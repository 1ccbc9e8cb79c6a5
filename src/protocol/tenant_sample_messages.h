#pragma once

#include "protocol/rate_limiter_messages.h"

namespace cirrus {

struct TenantSample {
  Duration duration{};
  OperationSample reads;
  OperationSample commits;
  std::vector<HotRange> hottest_ranges;         // At most 10, hottest first.
  std::vector<std::string> throttling_reasons;  // Of the teams and logs that the tenant uses.
  CIRRUS_FIELDS((1, duration), (2, reads), (3, commits), (4, hottest_ranges),
                (5, throttling_reasons));
};

// Measures all reads and commits of one tenant, and replies shortly after `duration`.
struct SampleTenantRequest {
  static constexpr rpc::MessageSpec kSpec{"rate_limiter.sample_tenant", rpc::Access::administrator};
  using Reply = TenantSample;
  static constexpr Duration kMinDuration = 1s;
  static constexpr Duration kMaxDuration = 60s;

  TenantId tenant = 0;
  Duration duration{};
  CIRRUS_FIELDS((1, tenant), (2, duration));
};

}  // namespace cirrus
