#include "roles/rate_limiter/usage_history.h"

#include <algorithm>

#include "base/keep_largest.h"

namespace cirrus::rate_limiter {
namespace {

constexpr Duration kPeriodDuration = 1s;
constexpr size_t kDescribedTenantCount = 20;
constexpr size_t kRetainedTenantCount = 100;

using Entry = std::pair<TenantId, HeavyTenant>;

void add_rates(HeavyTenant& total, const HeavyTenant& rates, double factor) {
  for (const auto rate :
       {&HeavyTenant::reads_per_second, &HeavyTenant::commits_per_second,
        &HeavyTenant::read_bytes_per_second, &HeavyTenant::commit_bytes_per_second,
        &HeavyTenant::work_per_second, &HeavyTenant::refusals_per_second}) {
    total.*rate += rates.*rate * factor;
  }
}

HeavyTenant convert_usage(const TenantUsage& usage, OperationKind kind) {
  HeavyTenant rates{.work_per_second = usage.served_work_per_second,
                    .refusals_per_second = usage.throttled_per_second + usage.shed_per_second};
  const bool is_read = kind == OperationKind::read;
  (is_read ? rates.reads_per_second : rates.commits_per_second) = usage.served_per_second;
  (is_read ? rates.read_bytes_per_second : rates.commit_bytes_per_second) =
      usage.served_bytes_per_second;
  return rates;
}

// Returns the `count` heaviest tenants, and then the `count / 2` others with the most refusals.
std::vector<Entry> select_tenants(const HashMap<TenantId, HeavyTenant>& tenants, size_t count) {
  std::vector<Entry> selected(tenants.begin(), tenants.end());
  std::erase_if(selected, [](const Entry& entry) { return entry.second.work_per_second == 0; });
  keep_largest(selected, count, [](const Entry& entry) { return entry.second.work_per_second; });
  std::vector<Entry> refused;
  for (const auto& [id, rates] : tenants) {
    if (rates.refusals_per_second > 0 && std::ranges::count(selected, id, &Entry::first) == 0) {
      refused.emplace_back(id, rates);
    }
  }
  keep_largest(refused, count / 2,
               [](const Entry& entry) { return entry.second.refusals_per_second; });
  selected.insert(selected.end(), refused.begin(), refused.end());
  return selected;
}

}  // namespace

void UsageHistory::record_report(const ReportUsageRequest& report, Instant now) {
  if (periods_.empty()) periods_.push_back({now});
  if (now - periods_.back().start_time >= kPeriodDuration) {
    HashMap<TenantId, HeavyTenant>& tenants = periods_.back().tenants;
    const std::vector<Entry> retained = select_tenants(tenants, kRetainedTenantCount);
    tenants = HashMap<TenantId, HeavyTenant>(retained.begin(), retained.end());
    periods_.push_back({now});
    while (now - periods_.front().start_time >= DescribeLoadRequest::kMaxWindow + kPeriodDuration) {
      periods_.pop_front();
    }
  }
  Period& period = periods_.back();
  const double seconds = to_seconds(report.duration);
  period.total_work += report.total_work_per_second * seconds;
  for (const TenantUsage& usage : report.tenants) {
    add_rates(period.tenants[usage.tenant], convert_usage(usage, report.kind), seconds);
  }
}

void UsageHistory::describe_tenants(const Metadata& metadata, Duration window, Instant now,
                                    DescribeLoadReply& reply) const {
  window = std::clamp(window, kPeriodDuration, DescribeLoadRequest::kMaxWindow);
  HashMap<TenantId, HeavyTenant> tenants;
  for (const Period& period : periods_) {
    if (now - period.start_time >= window + kPeriodDuration) continue;
    // The window extends to the start of the oldest period that overlaps it.
    window = std::max(window, now - period.start_time);
    reply.total_work_per_second += period.total_work / to_seconds(window);
    for (const auto& [id, rates] : period.tenants) {
      if (metadata.find_tenant(id) != nullptr)
        add_rates(tenants[id], rates, 1 / to_seconds(window));
    }
  }
  for (auto& [id, rates] : select_tenants(tenants, kDescribedTenantCount)) {
    rates.id = id;
    rates.name = metadata.find_tenant(id)->name;
    reply.heaviest_tenants.push_back(std::move(rates));
  }
}

}  // namespace cirrus::rate_limiter
