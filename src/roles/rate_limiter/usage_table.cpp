#include "roles/rate_limiter/usage_table.h"

#include <algorithm>

namespace cirrus::rate_limiter {

namespace {

constexpr size_t kDescribedTenantCount = 10;

uint64_t get_quota(const TenantInfo& tenant, OperationKind kind) {
  return kind == OperationKind::read ? tenant.quota.reads_per_second
                                     : tenant.quota.commits_per_second;
}

double compute_weight(const HeavyTenant& tenant) {
  return tenant.reads_per_second + tenant.commits_per_second +
         tenant.commit_bytes_per_second / kKibibyte;
}

void describe_refusals(const TenantInfo& tenant, OperationKind kind, const TenantUsage& usage,
                       std::vector<std::string>& reasons) {
  const char* operations = kind == OperationKind::read ? "reads" : "commits";
  if (usage.throttled_per_second >= 1) {
    reasons.push_back(
        fmt::format("tenant \"{}\" exceeds its quota of {} {}/s; {:.0f}/s are refused",
                    escape_bytes(tenant.name), get_quota(tenant, kind), operations,
                    usage.throttled_per_second));
  }
  if (usage.shed_per_second >= 1) {
    reasons.push_back(fmt::format("tenant \"{}\" exceeds its fair share; {:.0f} {}/s are refused",
                                  escape_bytes(tenant.name), usage.shed_per_second, operations));
  }
}

}  // namespace

// A quota is divided in proportion to demand. A tenth is divided equally, so that a role whose
// demand has just begun is not blocked.
std::vector<TenantAllowance> UsageTable::record_report(ReportUsageRequest request,
                                                       const Metadata& metadata, Instant now) {
  Report& report = reports_[{request.kind, request.node}];
  add_to_totals(request.kind, report, -1);
  report = {now, std::move(request.tenants)};
  add_to_totals(request.kind, report, +1);

  std::vector<TenantAllowance> allowances;
  for (const TenantUsage& usage : report.tenants) {
    const TenantInfo* tenant = metadata.find_tenant(usage.tenant);
    const auto quota =
        static_cast<double>(tenant == nullptr ? 0 : get_quota(*tenant, request.kind));
    if (quota == 0) continue;
    const Total& total = totals_[{request.kind, usage.tenant}];
    const double demand = total.usage.operations_per_second;
    const double demand_share = usage.operations_per_second / std::max(demand, 1.0);
    const double unused_rate = std::max(0.0, quota - demand);
    const double share = 0.9 * demand_share + 0.1 / total.report_count;
    allowances.push_back({usage.tenant, std::max(share * quota, unused_rate)});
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

double UsageTable::get_max_commit_bytes_per_second() const {
  double rate = 0;
  for (const auto& [key, total] : totals_) {
    if (key.first == OperationKind::commit) rate = std::max(rate, total.usage.bytes_per_second);
  }
  return rate;
}

void UsageTable::describe_tenants(const Metadata& metadata, DescribeLoadReply& reply) const {
  std::map<TenantId, HeavyTenant> tenants;
  for (const auto& [key, total] : totals_) {
    const auto [kind, id] = key;
    const TenantInfo* info = metadata.find_tenant(id);
    if (info == nullptr) continue;
    HeavyTenant& tenant = tenants[id];
    tenant.name = info->name;
    const bool is_read = kind == OperationKind::read;
    (is_read ? tenant.reads_per_second : tenant.commits_per_second) =
        total.usage.operations_per_second;
    if (!is_read) tenant.commit_bytes_per_second = total.usage.bytes_per_second;
    describe_refusals(*info, kind, total.usage, reply.throttling_reasons);
  }
  for (auto& [id, tenant] : tenants) reply.heaviest_tenants.push_back(std::move(tenant));
  std::ranges::sort(reply.heaviest_tenants, std::greater(), compute_weight);
  reply.heaviest_tenants.resize(std::min(tenants.size(), kDescribedTenantCount));
}

}  // namespace cirrus::rate_limiter
