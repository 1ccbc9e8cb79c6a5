#pragma once

#include <map>
#include <vector>

#include "protocol/metadata.h"
#include "protocol/rate_limiter_messages.h"

namespace cirrus::rate_limiter {

// The latest usage report of each storage node and commit proxy.
class UsageTable {
 public:
  // Replaces the role's previous report, and returns its shares of the quotas.
  std::vector<TenantAllowance> record_report(ReportUsageRequest report, const Metadata& metadata,
                                             Instant now);

  // Removes the reports of roles that have stopped reporting.
  void remove_reports_before(Instant time);

  // The byte rate of the tenant that commits the most.
  double get_max_commit_bytes_per_second() const;

  // Fills in the heaviest tenants, and the reasons that concern quotas.
  void describe_tenants(const Metadata& metadata, DescribeLoadReply& reply) const;

 private:
  struct Report {
    Instant time;
    std::vector<TenantUsage> tenants;
  };

  struct Total {
    TenantUsage usage;
    int report_count = 0;
  };

  void add_to_totals(OperationKind kind, const Report& report, int sign);

  std::map<std::pair<OperationKind, NodeId>, Report> reports_;
  std::map<std::pair<OperationKind, TenantId>, Total> totals_;
};

}  // namespace cirrus::rate_limiter
