#pragma once

// Requests to the rate limiter.

#include <string>
#include <vector>

#include "base/key_range.h"
#include "base/time.h"
#include "protocol/identifiers.h"

namespace cirrus {

enum class OperationKind : uint8_t { read, commit };

// A tenant's reads or commits at one role. request_work.h defines the unit of work.
struct TenantUsage {
  TenantId tenant = 0;
  // Of all attempts.
  double operations_per_second = 0;
  double bytes_per_second = 0;  // For reads, 0 unless the tenant has a rate quota.

  double throttled_per_second = 0;  // Refused by the quota.
  double shed_per_second = 0;       // Refused by a full or standing queue.

  // Of the answered reads, and of the commits that succeeded or conflicted.
  double served_per_second = 0;
  double served_work_per_second = 0;
  double served_bytes_per_second = 0;

  // The tokens that the role has granted, in seconds of the whole quota that it knows.
  double operation_quota_seconds = 0;
  double byte_quota_seconds = 0;
  CIRRUS_FIELDS((1, tenant), (2, operations_per_second), (3, bytes_per_second),
                (4, throttled_per_second), (5, shed_per_second), (6, served_per_second),
                (7, served_work_per_second), (8, served_bytes_per_second),
                (9, operation_quota_seconds), (10, byte_quota_seconds));
};

// A tenant's quota for one OperationKind, or a role's share of it. 0 means unlimited.
struct TenantAllowance {
  TenantId tenant = 0;
  double operations_per_second = 0;
  double bytes_per_second = 0;
  bool is_repaying_excess = false;  // If set, the role keeps the share even without traffic.
  CIRRUS_FIELDS((1, tenant), (2, operations_per_second), (3, bytes_per_second),
                (4, is_repaying_excess));

  bool is_limited() const { return operations_per_second != 0 || bytes_per_second != 0; }
};

// The totals of one tenant's reads or commits.
struct OperationSample {
  TenantId tenant = 0;
  uint64_t served_count = 0;  // Includes the conflicts.
  uint64_t served_bytes = 0;
  uint64_t conflict_count = 0;
  uint64_t throttled_count = 0;
  uint64_t shed_count = 0;
  // The served operations by their time in the role; cluster/quotas/latency_buckets.h has the
  // bounds.
  std::vector<uint64_t> latency_counts;
  Duration total_latency{};
  // The part of it in which a commit was queued, or a read waited for its version.
  Duration total_wait{};
  CIRRUS_FIELDS((1, tenant), (2, served_count), (3, served_bytes), (4, conflict_count),
                (5, throttled_count), (6, shed_count), (7, latency_counts), (8, total_latency),
                (9, total_wait));
};

struct ReportUsageReply {
  std::vector<TenantAllowance> allowances;
  std::vector<TeamId> lagging_teams;      // Sorted. Only for a commit proxy.
  std::vector<TenantId> sampled_tenants;  // The next report must have their samples.
  // Like `lagging_teams`, for teams with a member that catches up only at a lower write rate.
  std::vector<TeamId> catching_up_teams;
  CIRRUS_FIELDS((1, allowances), (3, lagging_teams), (30, sampled_tenants),
                (31, catching_up_teams));
};

// From a storage node or a commit proxy, a few times a second while it has traffic.
struct ReportUsageRequest {
  static constexpr rpc::MessageSpec kSpec{"rate_limiter.report_usage"};
  using Reply = ReportUsageReply;

  NodeId node = 0;
  OperationKind kind = OperationKind::read;
  std::vector<TenantUsage> tenants;  // The heaviest, and all that have a quota.
  Duration duration{};               // Of the interval that the rates describe.
  double total_work_per_second = 0;  // Served, for all tenants.
  std::vector<OperationSample> samples;
  CIRRUS_FIELDS((1, node), (2, kind), (3, tenants), (4, duration), (5, total_work_per_second),
                (30, samples));
};

struct HotRange {
  Bytes tenant_name;
  KeyRange range;  // Tenant-relative.
  double conflicts_per_second = 0;
  CIRRUS_FIELDS((1, tenant_name), (2, range), (3, conflicts_per_second));
};

struct HeavyTenant {
  Bytes name;
  double reads_per_second = 0;
  double commits_per_second = 0;
  double commit_bytes_per_second = 0;
  double read_bytes_per_second = 0;
  double work_per_second = 0;
  double refusals_per_second = 0;  // By a rate quota or for overload. The other rates omit them.
  TenantId id = 0;
  CIRRUS_FIELDS((1, name), (2, reads_per_second), (3, commits_per_second),
                (4, commit_bytes_per_second), (5, read_bytes_per_second), (6, work_per_second),
                (7, refusals_per_second), (8, id));
};

struct DescribeLoadReply {
  std::vector<HotRange> hottest_ranges;         // At most 10, hottest first.
  std::vector<HeavyTenant> heaviest_tenants;    // The 20 heaviest, then the 10 most refused.
  std::vector<std::string> throttling_reasons;  // One sentence each.
  double total_work_per_second = 0;             // Of all tenants.
  CIRRUS_FIELDS((1, hottest_ranges), (2, heaviest_tenants), (3, throttling_reasons),
                (4, total_work_per_second));
};

struct DescribeLoadRequest {
  static constexpr rpc::MessageSpec kSpec{"rate_limiter.describe_load", rpc::Access::administrator};
  using Reply = DescribeLoadReply;
  static constexpr Duration kMaxWindow = 60s;

  Duration window{};  // The tenants' rates are averages over about this long, and at least 1 s.
  CIRRUS_FIELDS((1, window));
};

}  // namespace cirrus
