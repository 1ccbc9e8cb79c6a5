#include "cluster/tenant_meter.h"

#include <algorithm>

#include "base/probe.h"

namespace cirrus {

namespace {

constexpr Duration kReportInterval = 200ms;
constexpr Duration kBurstDuration = 200ms;
constexpr size_t kReportedTenantCount = 16;

double compute_weight(const TenantUsage& usage) {
  return usage.operations_per_second + usage.bytes_per_second / kKibibyte;
}

}  // namespace

TenantMeter::TenantMeter(RoleContext context, OperationKind kind)
    : context_(context), kind_(kind), tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(report_usage());
}

void TenantMeter::start_meter(TenantId tenant, Meter& meter) {
  meter.allowance = static_cast<double>(get_quota(tenant));
  has_traffic_.notify_all();
}

uint64_t TenantMeter::get_quota(TenantId tenant) const {
  const TenantInfo* info = context_.metadata.get_metadata().find_tenant(tenant);
  if (info == nullptr) return 0;
  return kind_ == OperationKind::read ? info->quota.reads_per_second
                                      : info->quota.commits_per_second;
}

Status TenantMeter::charge_quota(TenantId tenant, Meter& meter) {
  const Instant now = context_.runtime.get_time();
  if (meter.paid_time > now + kBurstDuration) {
    CIRRUS_PROBE("a tenant exceeds its rate quota");
    ++meter.throttled_count;
    return make_error(ErrorCode::tenant_throttled, "the tenant exceeds its quota of {} {}/s",
                      get_quota(tenant), kind_ == OperationKind::read ? "reads" : "commits");
  }
  meter.paid_time = std::max(meter.paid_time, now) + from_seconds(1 / meter.allowance);
  return {};
}

Task<> TenantMeter::report_usage() {
  Instant start_time = context_.runtime.get_time();
  while (true) {
    // A limit outlasts the traffic, because the writes that it delays are not counted again.
    while (meters_.empty() && team_limits_.empty()) {
      co_await has_traffic_.wait();
      start_time = context_.runtime.get_time();
    }
    co_await sleep_for(kReportInterval);
    const Instant now = context_.runtime.get_time();
    const ReportUsageRequest request{context_.node.id, kind_,
                                     take_usage(to_seconds(now - std::exchange(start_time, now)))};
    const std::shared_ptr<const ClusterView> view = context_.views.get();
    if (view == nullptr || !view->rate_limiter.has_value()) {
      apply_limits({});
      continue;
    }
    auto call = context_.transport.call(view->rate_limiter->get_endpoint(), request);
    Result<ReportUsageReply> reply = co_await call.get_result(kReportInterval * 2);
    apply_limits(reply.is_ok() ? *std::move(reply) : ReportUsageReply{});
  }
}

// Resets the counts, and removes the meters of idle tenants.
std::vector<TenantUsage> TenantMeter::take_usage(double seconds) {
  const Instant now = context_.runtime.get_time();
  boost::unordered::erase_if(meters_, [now](const auto& entry) {
    return entry.second.operation_count == 0 && entry.second.paid_time <= now;
  });
  std::vector<TenantUsage> limited;
  std::vector<TenantUsage> unlimited;
  for (auto& [tenant, meter] : meters_) {
    (meter.allowance == 0 ? unlimited : limited)
        .push_back({tenant, std::exchange(meter.operation_count, 0) / seconds,
                    static_cast<double>(std::exchange(meter.byte_count, 0)) / seconds,
                    std::exchange(meter.throttled_count, 0) / seconds,
                    std::exchange(meter.shed_count, 0) / seconds});
  }
  const auto heaviest_end = unlimited.begin() + std::min(unlimited.size(), kReportedTenantCount);
  std::ranges::partial_sort(unlimited, heaviest_end, std::greater(), compute_weight);
  limited.insert(limited.end(), unlimited.begin(), heaviest_end);
  return limited;
}

void TenantMeter::apply_limits(ReportUsageReply reply) {
  const MetadataVersion metadata_version = context_.metadata.get_metadata().get_version();
  const bool has_changed = std::exchange(metadata_version_, metadata_version) != metadata_version;
  for (auto& [tenant, meter] : meters_) {
    if (has_changed || meter.allowance != 0) {
      meter.allowance = static_cast<double>(get_quota(tenant));
    }
  }
  for (const TenantAllowance& allowance : reply.allowances) {
    const auto meter = meters_.find(allowance.tenant);
    if (meter == meters_.end()) continue;
    meter->second.allowance = std::min(meter->second.allowance, allowance.operations_per_second);
  }
  team_limits_ = std::move(reply.team_limits);
}

}  // namespace cirrus
