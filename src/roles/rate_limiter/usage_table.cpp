#include "roles/rate_limiter/usage_table.h"

#include <algorithm>
#include <cmath>

#include "cluster/quotas/rate_quota.h"

namespace cirrus::rate_limiter {

std::vector<TenantAllowance> UsageTable::record_report(ReportUsageRequest request,
                                                       const Metadata& metadata, Instant now) {
  Report& report = reports_[{request.kind, request.node}];
  add_to_totals(request.kind, report, -1);
  report = {now, std::move(request.tenants)};
  add_to_totals(request.kind, report, +1);

  std::vector<TenantAllowance> allowances;
  for (const TenantUsage& usage : report.tenants) {
    const TenantAllowance quota = find_rate_quota(metadata, usage.tenant, request.kind);
    if (!quota.is_limited()) continue;
    const auto& [total, role_count] = totals_[{request.kind, usage.tenant}];
    auto& [operations, bytes] = accounts_[{request.kind, usage.tenant}];
    operations.charge_usage(quota.operations_per_second, usage.operation_quota_seconds, now);
    bytes.charge_usage(quota.bytes_per_second, usage.byte_quota_seconds, now);
    const double operation_rate = operations.compute_share(
        usage.operations_per_second, total.operations_per_second, role_count, now);
    const double byte_rate =
        bytes.compute_share(usage.bytes_per_second, total.bytes_per_second, role_count, now);
    // Rounding up keeps the time to repay any debt within the range of a Duration.
    allowances.push_back({usage.tenant, operation_rate, std::ceil(byte_rate),
                          operations.has_excess(now) || bytes.has_excess(now)});
  }
  return allowances;
}

void UsageTable::add_to_totals(OperationKind kind, const Report& report, int sign) {
  for (const TenantUsage& usage : report.tenants) {
    Total& total = totals_[{kind, usage.tenant}];
    total.usage.operations_per_second += sign * usage.operations_per_second;
    total.usage.bytes_per_second += sign * usage.bytes_per_second;
    total.usage.throttled_per_second += sign * usage.throttled_per_second;
    total.usage.shed_per_second += sign * usage.shed_per_second;
    total.report_count += sign;
    if (total.report_count == 0) totals_.erase({kind, usage.tenant});
  }
}

void UsageTable::remove_reports_before(Instant time) {
  std::erase_if(reports_, [&](const auto& entry) {
    if (entry.second.time >= time) return false;
    add_to_totals(entry.first.first, entry.second, -1);
    return true;
  });
  boost::unordered::erase_if(accounts_, [time](const auto& entry) {
    return entry.second.operations.is_unused(time) && entry.second.bytes.is_unused(time);
  });
}

bool UsageTable::has_commit_reports() const {
  return std::ranges::any_of(
      reports_, [](const auto& entry) { return entry.first.first == OperationKind::commit; });
}

void UsageTable::describe_refusals(const Metadata& metadata,
                                   std::vector<std::string>& reasons) const {
  const size_t first_index = reasons.size();
  for (const auto& [key, total] : totals_) {
    const auto [kind, id] = key;
    const TenantInfo* tenant = metadata.find_tenant(id);
    if (tenant == nullptr) continue;
    const TenantAllowance quota = find_rate_quota(metadata, id, kind);
    if (total.usage.throttled_per_second >= 1 && quota.is_limited()) {
      reasons.push_back(fmt::format("tenant \"{}\" exceeds its quota of {}; {:.0f}/s are refused",
                                    escape_bytes(tenant->name), describe_rate_quota(quota, kind),
                                    total.usage.throttled_per_second));
    }
    if (total.usage.shed_per_second >= 1) {
      reasons.push_back(fmt::format("tenant \"{}\" exceeds its fair share; {:.0f} {}/s are refused",
                                    escape_bytes(tenant->name), total.usage.shed_per_second,
                                    kind == OperationKind::read ? "reads" : "commits"));
    }
  }
  std::sort(reasons.begin() + first_index, reasons.end());
}

}  // namespace cirrus::rate_limiter
