#include "roles/rate_limiter/usage_table.h"

#include <algorithm>
#include <cmath>

#include "cluster/rate_quota.h"

namespace cirrus::rate_limiter {

namespace {

// A quota is divided in proportion to demand. A tenth is divided equally, so that a role whose
// demand has just begun is not blocked.
double compute_share(double quota, double own_demand, double total_demand, int role_count) {
  const double fraction = 0.9 * own_demand / std::max(total_demand, 1.0) + 0.1 / role_count;
  return std::max(fraction * quota, quota - std::max(total_demand, 0.0));
}

}  // namespace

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
    const double operation_rate =
        compute_share(quota.operations_per_second, usage.operations_per_second,
                      total.operations_per_second, role_count);
    const double byte_rate = compute_share(quota.bytes_per_second, usage.bytes_per_second,
                                           total.bytes_per_second, role_count);
    // Rounding up keeps the time to repay any debt within the range of a Duration.
    allowances.push_back({usage.tenant, operation_rate, std::ceil(byte_rate)});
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
