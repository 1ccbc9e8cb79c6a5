#pragma once

// Requests to the rate limiter.

#include <string>
#include <vector>

#include "base/key_range.h"
#include "protocol/identifiers.h"

namespace cirrus {

enum class OperationKind : uint8_t { read, commit };

// Rates of attempts, so aborted and throttled work counts.
struct TenantUsage {
  TenantId tenant = 0;
  double operations_per_second = 0;
  double bytes_per_second = 0;
  double throttled_per_second = 0;  // Refused by the quota.
  double shed_per_second = 0;       // Refused by a full or standing queue.
  CIRRUS_FIELDS((1, tenant), (2, operations_per_second), (3, bytes_per_second),
                (4, throttled_per_second), (5, shed_per_second));
};

// The reporting role's share of a tenant's rate quota.
struct TenantAllowance {
  TenantId tenant = 0;
  double operations_per_second = 0;
  CIRRUS_FIELDS((1, tenant), (2, operations_per_second));
};

// The rate at which each tenant may write to a lagging team through one commit proxy.
struct TeamLimit {
  TeamId team = kNoTeam;
  double bytes_per_second = 0;
  CIRRUS_FIELDS((1, team), (2, bytes_per_second));
};

struct ReportUsageReply {
  std::vector<TenantAllowance> allowances;
  std::vector<TeamLimit> team_limits;  // In team order.
  CIRRUS_FIELDS((1, allowances), (2, team_limits));
};

// From a storage node or a commit proxy, a few times a second while it has traffic.
struct ReportUsageRequest {
  static constexpr rpc::MessageSpec kSpec{"rate_limiter.report_usage"};
  using Reply = ReportUsageReply;

  NodeId node = 0;
  OperationKind kind = OperationKind::read;
  std::vector<TenantUsage> tenants;  // The heaviest, and all that have a quota.
  CIRRUS_FIELDS((1, node), (2, kind), (3, tenants));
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
  CIRRUS_FIELDS((1, name), (2, reads_per_second), (3, commits_per_second),
                (4, commit_bytes_per_second));
};

struct DescribeLoadReply {
  std::vector<HotRange> hottest_ranges;         // At most 10, hottest first.
  std::vector<HeavyTenant> heaviest_tenants;    // At most 10, heaviest first.
  std::vector<std::string> throttling_reasons;  // One sentence each.
  CIRRUS_FIELDS((1, hottest_ranges), (2, heaviest_tenants), (3, throttling_reasons));
};

struct DescribeLoadRequest {
  static constexpr rpc::MessageSpec kSpec{"rate_limiter.describe_load", rpc::Access::administrator};
  using Reply = DescribeLoadReply;
};

}  // namespace cirrus
