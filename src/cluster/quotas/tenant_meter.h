#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "cluster/quotas/rate_quota.h"
#include "cluster/quotas/write_counter.h"
#include "cluster/role.h"
#include "protocol/rate_limiter_messages.h"

namespace cirrus {

// Measures each tenant's reads or commits at one role, reports them to the rate limiter, and
// enforces the role's share of the rate quotas. Without a rate limiter the roles take equal
// shares. A tenant without recent traffic costs nothing.
class TenantMeter {
 public:
  TenantMeter(RoleContext context, OperationKind kind);

  // Counts one attempt. Fails with tenant_throttled if it exceeds the tenant's quota. The size of
  // a read is not known yet, so only a commit passes the bytes of its mutations.
  Status admit_operation(TenantId tenant, size_t byte_count = 0, ReadPriority priority = {}) {
    Meter& meter = get_meter(tenant);
    ++meter.counts.operation_count;
    meter.counts.requested_bytes += byte_count;
    return meter.share == nullptr ? Status() : charge_quota(tenant, meter, byte_count, priority);
  }

  // Fails with server_overloaded if the tenant may be passing its storage quota unnoticed.
  Status check_growth(TenantId tenant) const;

  // Counts an answered read, or a commit that has succeeded or conflicted.
  void count_served_operation(TenantId tenant, size_t work, size_t byte_count) {
    Meter& meter = get_meter(tenant);
    ++meter.counts.served_count;
    meter.counts.served_work += work;
    meter.counts.served_bytes += byte_count;
    if (meter.share != nullptr && kind_ == OperationKind::read) {
      meter.share->charge_bytes(byte_count, context_.runtime.get_time());
    }
  }

  // Records the time of a served operation in the role, if an administrator samples the tenant. One
  // without a record counts as answered at once. `wait` is part of `latency`.
  void sample_operation(TenantId tenant, Duration latency, Duration wait,
                        bool is_conflict = false) {
    if (!samples_.empty()) add_to_sample(tenant, latency, wait, is_conflict);
  }

  void prefetch(TenantId tenant) const {
    if (const auto meter = meters_.find(tenant); meter != meters_.end())
      __builtin_prefetch(&meter->second.share);
  }

  // Counts an admitted operation that the role then refuses for overload.
  void count_shed_operation(TenantId tenant) {
    if (const auto meter = meters_.find(tenant); meter != meters_.end())
      ++meter->second.counts.shed_count;
  }

  // All are false while the rate limiter does not answer.
  bool has_rate_limiter() const { return !is_rate_limiter_missing_; }
  bool has_lagging_teams() const { return !lagging_teams_.empty(); }
  bool is_team_lagging(TeamId team) const {
    return std::ranges::binary_search(lagging_teams_, team);
  }
  bool is_member_catching_up(TeamId team) const {
    return std::ranges::binary_search(catching_up_teams_, team);
  }

 private:
  // Since the last report.
  struct Counts {
    uint32_t operation_count = 0;
    uint32_t throttled_count = 0;
    uint32_t shed_count = 0;
    uint32_t served_count = 0;
    uint64_t requested_bytes = 0;
    uint64_t served_work = 0;
    uint64_t served_bytes = 0;
  };

  struct Meter {
    Counts counts;
    std::unique_ptr<RateQuotaShare> share;  // Null without a quota.
  };

  Meter& get_meter(TenantId tenant) {
    const auto [position, is_new] = meters_.try_emplace(tenant);
    if (is_new) start_meter(tenant, position->second);
    return position->second;
  }

  void start_meter(TenantId tenant, Meter& meter);
  void set_allowance(TenantId tenant, Meter& meter, const TenantAllowance& share) const;
  TenantAllowance compute_equal_share(const TenantAllowance& quota) const;
  size_t count_serving_roles(TenantId tenant) const;
  Status charge_quota(TenantId tenant, Meter& meter, size_t byte_count, ReadPriority priority);
  TenantAllowance get_quota(TenantId tenant) const;
  Task<> report_usage();
  void report_writes();
  Task<> confirm_writes();
  ReportUsageRequest take_report(Duration duration);
  void add_to_sample(TenantId tenant, Duration latency, Duration wait, bool is_conflict);
  std::vector<OperationSample> take_samples();
  void select_sampled_tenants(const std::vector<TenantId>& tenants);
  void apply_limits(ReportUsageReply reply);

  RoleContext context_;
  OperationKind kind_;
  HashMap<TenantId, Meter> meters_;
  std::vector<OperationSample> samples_;  // Since the last report. Their counts are in meters_.
  WriteCounter writes_;
  std::vector<TeamId> lagging_teams_;
  std::vector<TeamId> catching_up_teams_;
  MetadataVersion metadata_version_ = 0;  // Of the quotas in meters_.
  bool is_rate_limiter_missing_ = false;
  bool is_distributor_missing_ = false;
  Condition has_traffic_;
  Condition needs_confirmation_;
  TaskGroup tasks_;
};

}  // namespace cirrus
