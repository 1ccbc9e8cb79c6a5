#include "cluster/tenant_meter.h"

#include <algorithm>

#include "base/keep_largest.h"
#include "base/probe.h"

namespace cirrus {

namespace {

constexpr Duration kReportInterval = 200ms;
constexpr size_t kReportedTenantCount = 16;

// A tenant whose commits are all shed must be reported too.
double compute_weight(const TenantUsage& usage) {
  return std::max(usage.bytes_per_second, usage.served_work_per_second);
}

}  // namespace

TenantMeter::TenantMeter(RoleContext context, OperationKind kind)
    : context_(context), kind_(kind), tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(report_usage());
}

void TenantMeter::start_meter(TenantId tenant, Meter& meter) {
  set_allowance(meter, get_quota(tenant));
  has_traffic_.notify_all();
}

void TenantMeter::set_allowance(Meter& meter, const TenantAllowance& allowance) const {
  if (!allowance.is_limited()) return meter.share.reset();
  if (meter.share == nullptr) meter.share = std::make_unique<RateQuotaShare>();
  meter.share->set_allowance(allowance, context_.runtime.get_time());
}

TenantAllowance TenantMeter::get_quota(TenantId tenant) const {
  return find_rate_quota(context_.metadata.get_metadata(), tenant, kind_);
}

Status TenantMeter::charge_quota(TenantId tenant, Meter& meter, size_t byte_count) {
  const Instant now = context_.runtime.get_time();
  if (!meter.share->try_admit(now)) {
    CIRRUS_PROBE("a tenant exceeds its rate quota");
    ++meter.counts.throttled_count;
    const TenantAllowance quota = get_quota(tenant);
    if (!quota.is_limited()) return Error{ErrorCode::tenant_throttled, {}};
    return make_error(ErrorCode::tenant_throttled, "the tenant exceeds its quota of {}",
                      describe_rate_quota(quota, kind_));
  }
  if (kind_ == OperationKind::commit) meter.share->charge_bytes(byte_count, now);
  return {};
}

Task<> TenantMeter::report_usage() {
  Instant start_time = context_.runtime.get_time();
  while (true) {
    // A lag outlasts the traffic, because the writes that it delays are not counted again.
    while (meters_.empty() && lagging_teams_.empty()) {
      co_await has_traffic_.wait();
      start_time = context_.runtime.get_time();
    }
    co_await sleep_for(kReportInterval);
    const Instant now = context_.runtime.get_time();
    if (kind_ == OperationKind::commit) report_writes();
    const ReportUsageRequest request = take_report(now - std::exchange(start_time, now));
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

void TenantMeter::report_writes() {
  for (const auto& [id, meter] : meters_) {
    if (meter.counts.requested_bytes == 0) continue;
    const TenantInfo* tenant = context_.metadata.get_metadata().find_tenant(id);
    if (tenant != nullptr) writes_.add_writes(*tenant, meter.counts.requested_bytes);
  }
  const std::shared_ptr<const ClusterView> view = context_.views.get();
  if (view == nullptr || !view->distributor.has_value()) return;
  if (const auto message = writes_.take_message(context_.runtime.get_time())) {
    context_.transport.send(view->distributor->get_endpoint(), *message);
  }
}

// Resets the counts, and removes the meters of idle tenants.
ReportUsageRequest TenantMeter::take_report(Duration duration) {
  const Instant now = context_.runtime.get_time();
  boost::unordered::erase_if(meters_, [now](const auto& entry) {
    const auto& [counts, share] = entry.second;
    return counts.operation_count == 0 && counts.served_count == 0 &&
           (share == nullptr || share->is_unused(now));
  });
  const auto to_rate = [frequency = 1 / to_seconds(duration)](auto count) {
    return static_cast<double>(count) * frequency;
  };
  ReportUsageRequest report{.node = context_.node.id, .kind = kind_, .duration = duration};
  std::vector<TenantUsage> unlimited;
  unlimited.reserve(meters_.size());
  for (auto& [tenant, meter] : meters_) {
    const Counts counts = std::exchange(meter.counts, {});
    const bool is_limited = meter.share != nullptr;
    const double requested_bytes = is_limited ? meter.share->take_requested_bytes(now)
                                              : static_cast<double>(counts.requested_bytes);
    (is_limited ? report.tenants : unlimited)
        .push_back({.tenant = tenant,
                    .operations_per_second = to_rate(counts.operation_count),
                    .bytes_per_second = to_rate(requested_bytes),
                    .throttled_per_second = to_rate(counts.throttled_count),
                    .shed_per_second = to_rate(counts.shed_count),
                    .served_per_second = to_rate(counts.served_count),
                    .served_work_per_second = to_rate(counts.served_work),
                    .served_bytes_per_second = to_rate(counts.served_bytes)});
    report.total_work_per_second += to_rate(counts.served_work);
  }
  keep_largest(unlimited, kReportedTenantCount, compute_weight);
  report.tenants.insert(report.tenants.end(), unlimited.begin(), unlimited.end());
  return report;
}

void TenantMeter::apply_limits(ReportUsageReply reply) {
  const MetadataVersion metadata_version = context_.metadata.get_metadata().get_version();
  const bool has_changed = std::exchange(metadata_version_, metadata_version) != metadata_version;
  HashMap<TenantId, TenantAllowance> shares;
  for (const TenantAllowance& allowance : reply.allowances) shares[allowance.tenant] = allowance;
  // The rate limiter's metadata may have another quota, or none.
  const auto choose_rate = [](double quota, double share) {
    return share == 0 ? quota : std::min(quota, share);
  };
  for (auto& [tenant, meter] : meters_) {
    if (!has_changed && meter.share == nullptr) continue;
    const TenantAllowance quota = get_quota(tenant);
    const TenantAllowance share = shares[tenant];
    set_allowance(meter,
                  {tenant, choose_rate(quota.operations_per_second, share.operations_per_second),
                   choose_rate(quota.bytes_per_second, share.bytes_per_second)});
  }
  lagging_teams_ = std::move(reply.lagging_teams);
}

}  // namespace cirrus
