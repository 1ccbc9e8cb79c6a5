#pragma once

#include <deque>

#include "base/hash_map.h"
#include "protocol/metadata.h"
#include "protocol/rate_limiter_messages.h"

namespace cirrus::rate_limiter {

// The usage of the heaviest and the most refused tenants in each second of the last minute.
class UsageHistory {
 public:
  void record_report(const ReportUsageRequest& report, Instant now);

  // Sets the reply's `heaviest_tenants` and `total_work_per_second`.
  void describe_tenants(const Metadata& metadata, Duration window, Instant now,
                        DescribeLoadReply& reply) const;

 private:
  // The rates of a period are also its totals, because it lasts one second.
  struct Period {
    Instant start_time;
    HashMap<TenantId, HeavyTenant> tenants;
    double total_work = 0;
  };

  std::deque<Period> periods_;  // Oldest first.
};

}  // namespace cirrus::rate_limiter
