#pragma once

#include <optional>
#include <vector>

#include "cluster/role.h"
#include "protocol/rate_limiter_messages.h"

namespace cirrus {

// Measures each tenant's reads or commits at one role, reports them to the rate limiter, and
// enforces the role's share of the rate quotas. Without a rate limiter the share is the whole
// quota. A tenant without recent traffic costs nothing.
class TenantMeter {
 public:
  TenantMeter(RoleContext context, OperationKind kind);

  // Counts one operation. Fails with tenant_throttled if it exceeds the tenant's quota.
  Status admit_operation(TenantId tenant, size_t byte_count = 0) {
    const auto [position, is_new] = meters_.try_emplace(tenant);
    Meter& meter = position->second;
    if (is_new) start_meter(tenant, meter);
    ++meter.operation_count;
    meter.byte_count += byte_count;
    return meter.allowance == 0 ? Status() : charge_quota(tenant, meter);
  }

  void prefetch(TenantId tenant) const {
    if (const auto meter = meters_.find(tenant); meter != meters_.end())
      __builtin_prefetch(&meter->second.allowance);
  }

  // Counts an admitted operation that the role then refuses for overload.
  void count_shed_operation(TenantId tenant) {
    if (const auto meter = meters_.find(tenant); meter != meters_.end()) ++meter->second.shed_count;
  }

  // The rate limiter's latest limits; empty while it does not answer.
  const std::vector<TeamLimit>& get_team_limits() const { return team_limits_; }

 private:
  struct Meter {
    uint32_t operation_count = 0;
    uint32_t throttled_count = 0;
    uint32_t shed_count = 0;
    uint64_t byte_count = 0;
    double allowance = 0;  // Operations per second; 0 means unlimited.
    Instant paid_time;     // The time by which the allowance covers the admitted operations.
  };

  void start_meter(TenantId tenant, Meter& meter);
  Status charge_quota(TenantId tenant, Meter& meter);
  uint64_t get_quota(TenantId tenant) const;
  Task<> report_usage();
  std::vector<TenantUsage> take_usage(double seconds);
  void apply_limits(ReportUsageReply reply);

  RoleContext context_;
  OperationKind kind_;
  HashMap<TenantId, Meter> meters_;
  std::vector<TeamLimit> team_limits_;
  MetadataVersion metadata_version_ = 0;  // Of the quotas in meters_.
  Condition has_traffic_;
  TaskGroup tasks_;
};

}  // namespace cirrus
