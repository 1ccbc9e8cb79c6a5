#include "cluster/quotas/tenant_meter.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "base/keep_largest.h"
#include "base/probe.h"
#include "cluster/quotas/latency_buckets.h"
#include "runtime/combinators.h"
#include "runtime/ticks.h"

namespace cirrus {

namespace {

constexpr Duration kReportInterval = 200ms;
constexpr Duration kReplyTimeout = 2 * kReportInterval;
// A distributor that is merely slow must delay growth, not end it.
constexpr Duration kRetriedReplyTimeout = 2s;
constexpr Duration kIdleConfirmationInterval = 500ms;
constexpr size_t kReportedTenantCount = 16;

// A tenant whose commits are all shed must be reported too.
double compute_weight(const TenantUsage& usage) {
  return std::max(usage.bytes_per_second, usage.served_work_per_second);
}

// Storage nodes are many and mostly quiet, so their reports share the wake-ups of other work.
Duration compute_report_delay(const Runtime& runtime, OperationKind kind) {
  if (kind == OperationKind::commit) return kReportInterval;
  return kReportInterval / 2 + get_time_until_tick(runtime, kReportInterval / 2);
}

// A tenant may have passed its storage quota before its growth was paused. It must then stay paused
// until the metadata refuses it, or it would exceed the quota by as much again.
Task<Status> wait_for_verdicts(RoleContext context, const WriteCounter& writes,
                               rpc::Endpoint distributor) {
  const Metadata& metadata = context.metadata.get_metadata();
  MeasureTenantsRequest request;
  for (const auto& [name, id] : metadata.get_tenant_names()) {
    if (request.tenants.size() == MeasureTenantsRequest::kMaxTenantCount) break;
    if (writes.exceeds_unconfirmed_limit(*metadata.find_tenant(id))) request.tenants.push_back(id);
  }
  const Result<TenantSizesReply> reply = co_await context.transport.call(distributor, request);
  CIRRUS_CO_RETURN_IF_ERROR(reply);
  const auto awaits_refusal = [&](const TenantSize& size) {
    const TenantInfo* tenant = metadata.find_tenant(size.id);
    return tenant != nullptr && !tenant->is_over_storage_quota &&
           tenant->quota.storage_bytes != 0 && size.stored_bytes > tenant->quota.storage_bytes;
  };
  while (std::ranges::any_of(reply->tenants, awaits_refusal))
    co_await context.metadata.wait_for_change();
  co_return Status();
}

}  // namespace

TenantMeter::TenantMeter(RoleContext context, OperationKind kind)
    : context_(context), kind_(kind), tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(report_usage());
  if (kind == OperationKind::commit) tasks_.spawn(confirm_writes());
}

void TenantMeter::start_meter(TenantId tenant, Meter& meter) {
  set_allowance(tenant, meter, {});
  has_traffic_.notify_all();
}

void TenantMeter::set_allowance(TenantId tenant, Meter& meter, const TenantAllowance& share) const {
  const TenantAllowance quota = get_quota(tenant);
  if (!quota.is_limited()) return meter.share.reset();
  if (meter.share == nullptr) meter.share = std::make_unique<RateQuotaShare>();
  meter.share->set_allowance(quota, is_rate_limiter_missing_ ? compute_equal_share(quota) : share,
                             context_.runtime.get_time());
}

TenantAllowance TenantMeter::compute_equal_share(const TenantAllowance& quota) const {
  CIRRUS_PROBE("a role divides a rate quota without the rate limiter");
  const auto role_count =
      static_cast<double>(std::max<size_t>(count_serving_roles(quota.tenant), 1));
  return {quota.tenant, quota.operations_per_second / role_count,
          std::ceil(quota.bytes_per_second / role_count)};
}

size_t TenantMeter::count_serving_roles(TenantId tenant) const {
  if (kind_ == OperationKind::commit) {
    const std::shared_ptr<const ClusterView> view = context_.views.get();
    return view == nullptr ? 0 : view->transaction_roles.commit_proxies.size();
  }
  const Metadata& metadata = context_.metadata.get_metadata();
  const KeyRange range = get_tenant_range(tenant);
  std::set<TeamId> teams;
  size_t replica_count = 0;
  for (const auto shard : metadata.get_shards().find_intersecting(range.begin, range.end)) {
    const TeamId team = shard.value.owner;
    if (teams.insert(team).second) replica_count += metadata.get_ready_replicas(team).size();
    if (teams.size() == metadata.get_teams().size()) break;
  }
  return replica_count;
}

TenantAllowance TenantMeter::get_quota(TenantId tenant) const {
  return find_rate_quota(context_.metadata.get_metadata(), tenant, kind_);
}

Status TenantMeter::charge_quota(TenantId tenant, Meter& meter, size_t byte_count,
                                 ReadPriority priority) {
  const Instant now = context_.runtime.get_time();
  if (!meter.share->try_admit(now, priority)) {
    CIRRUS_PROBE("a tenant exceeds its rate quota");
    ++meter.counts.throttled_count;
    // As demand, it would draw the quota away from the replicas that the higher rank reads.
    if (meter.share->must_yield(priority.rank, now)) --meter.counts.operation_count;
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
    co_await sleep_for(compute_report_delay(context_.runtime, kind_));
    const Instant now = context_.runtime.get_time();
    if (kind_ == OperationKind::commit) report_writes();
    const ReportUsageRequest request = take_report(now - std::exchange(start_time, now));
    const std::shared_ptr<const ClusterView> view = context_.views.get();
    if (view == nullptr || !view->rate_limiter.has_value()) {
      is_rate_limiter_missing_ = true;
      apply_limits({});
      continue;
    }
    auto call = context_.transport.call(view->rate_limiter->get_endpoint(), request);
    Result<ReportUsageReply> reply = co_await call.get_result(kReplyTimeout);
    is_rate_limiter_missing_ = !reply.is_ok();
    apply_limits(reply.is_ok() ? *std::move(reply) : ReportUsageReply{});
  }
}

void TenantMeter::report_writes() {
  for (const auto& [id, meter] : meters_) {
    // The cluster's own commits are served without a request for the quota.
    const uint64_t byte_count = meter.counts.operation_count == 0 ? meter.counts.served_bytes
                                                                  : meter.counts.requested_bytes;
    if (byte_count == 0) continue;
    const TenantInfo* tenant = context_.metadata.get_metadata().find_tenant(id);
    if (tenant != nullptr) writes_.add_writes(*tenant, byte_count);
  }
  if (writes_.needs_confirmation()) needs_confirmation_.notify_all();
  const std::shared_ptr<const ClusterView> view = context_.views.get();
  if (view == nullptr || !view->distributor.has_value()) return;
  if (const auto message = writes_.take_message(context_.runtime.get_time())) {
    context_.transport.send(view->distributor->get_endpoint(), *message);
  }
}

// The distributor answers even an empty measurement only while it can record a verdict.
Task<> TenantMeter::confirm_writes() {
  while (true) {
    if (!writes_.needs_confirmation()) co_await needs_confirmation_.wait(kIdleConfirmationInterval);
    const std::shared_ptr<const ClusterView> view = context_.views.get();
    // A client that one proxy has paused turns to another, which must know of the outage by then.
    const bool has_peers = view != nullptr && view->transaction_roles.commit_proxies.size() > 1;
    if (!writes_.needs_confirmation() && !has_peers) continue;
    bool has_answered = false;
    if (view != nullptr && view->distributor.has_value()) {
      auto call =
          context_.transport.call(view->distributor->get_endpoint(), MeasureTenantsRequest{});
      const Result<TenantSizesReply> reply =
          co_await call.get_result(is_distributor_missing_ ? kRetriedReplyTimeout : kReplyTimeout);
      has_answered = reply.is_ok();
      if (has_answered && is_distributor_missing_) {
        static_cast<void>(co_await run_with_timeout(
            wait_for_verdicts(context_, writes_, view->distributor->get_endpoint()),
            kRetriedReplyTimeout));
      }
    }
    is_distributor_missing_ = !has_answered;
    if (has_answered) {
      writes_.confirm_writes();
    } else {
      co_await sleep_for(kReportInterval);
    }
  }
}

Status TenantMeter::check_growth(TenantId tenant) const {
  if (!is_distributor_missing_) return {};
  const TenantInfo* info = context_.metadata.get_metadata().find_tenant(tenant);
  if (info == nullptr || info->is_over_storage_quota || !writes_.exceeds_unconfirmed_limit(*info))
    return {};
  CIRRUS_PROBE("growth waits for the distributor");
  return make_error(
      ErrorCode::server_overloaded,
      "tenant \"{}\" cannot grow until the distributor, which checks its storage quota, answers",
      escape_bytes(info->name));
}

void TenantMeter::add_to_sample(TenantId tenant, Duration latency, Duration wait,
                                bool is_conflict) {
  const auto sample = std::ranges::find(samples_, tenant, &OperationSample::tenant);
  if (sample == samples_.end()) return;
  add_latency(*sample, latency);
  sample->total_wait += wait;
  if (is_conflict) ++sample->conflict_count;
}

std::vector<OperationSample> TenantMeter::take_samples() {
  std::vector<OperationSample> samples;
  for (OperationSample& current : samples_) {
    const auto meter = meters_.find(current.tenant);
    OperationSample sample = std::exchange(current, {current.tenant});
    if (meter == meters_.end()) continue;
    const Counts& counts = meter->second.counts;
    sample.served_count = counts.served_count;
    sample.served_bytes = counts.served_bytes;
    sample.throttled_count = counts.throttled_count;
    sample.shed_count = counts.shed_count;
    const uint64_t timed_count =
        std::reduce(sample.latency_counts.begin(), sample.latency_counts.end());
    add_latency(sample, {}, sample.served_count - std::min(sample.served_count, timed_count));
    samples.push_back(std::move(sample));
  }
  return samples;
}

void TenantMeter::select_sampled_tenants(const std::vector<TenantId>& tenants) {
  std::erase_if(samples_, [&](const OperationSample& sample) {
    return std::ranges::count(tenants, sample.tenant) == 0;
  });
  for (const TenantId tenant : tenants) {
    if (std::ranges::count(samples_, tenant, &OperationSample::tenant) == 0)
      samples_.push_back({tenant});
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
  ReportUsageRequest report{
      .node = context_.node.id, .kind = kind_, .duration = duration, .samples = take_samples()};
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
    if (is_limited) meter.share->take_granted_tokens(now, report.tenants.back());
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
  for (auto& [tenant, meter] : meters_) {
    if (!has_changed && meter.share == nullptr) continue;
    set_allowance(tenant, meter, shares[tenant]);
  }
  lagging_teams_ = std::move(reply.lagging_teams);
  catching_up_teams_ = std::move(reply.catching_up_teams);
  select_sampled_tenants(reply.sampled_tenants);
}

}  // namespace cirrus
