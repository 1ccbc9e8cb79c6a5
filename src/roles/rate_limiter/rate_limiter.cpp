#include "roles/rate_limiter/rate_limiter.h"

#include <absl/cleanup/cleanup.h>

#include <list>

#include "base/keep_largest.h"
#include "cluster/quotas/latency_buckets.h"
#include "protocol/resolver_messages.h"
#include "protocol/sequencer_messages.h"
#include "protocol/tenant_sample_messages.h"
#include "roles/rate_limiter/refusal_reasons.h"
#include "roles/rate_limiter/team_lag.h"
#include "roles/rate_limiter/usage_history.h"
#include "roles/rate_limiter/usage_table.h"
#include "rpc/service.h"
#include "runtime/ticks.h"

namespace cirrus::rate_limiter {
namespace {

constexpr Duration kRequestTimeout = 500ms;
constexpr Duration kReportLifetime = 1s;
constexpr size_t kDescribedRangeCount = 10;
constexpr size_t kMaxRunningSampleCount = 64;
// A role learns of a sample from the reply to its next report, and measures from then on.
constexpr Duration kSampleStartDelay = 450ms;

struct RunningSample {
  TenantId tenant = 0;
  TenantSample sample;
};

class RateLimiter final : public Role {
 public:
  RateLimiter(RoleContext context, const RateLimiterOptions& options, rpc::ServiceId service)
      : context_(context),
        options_(options),
        service_id_(service),
        tasks_(context.runtime.get_scheduler()),
        service_(context.transport, service) {
    service_.add_handler(this, &RateLimiter::handle_report_usage);
    service_.add_handler(this, &RateLimiter::handle_describe_load);
    service_.add_handler(this, &RateLimiter::handle_sample_tenant);
    tasks_.spawn(poll_teams());
  }

  RoleHealth get_health() const override { return {RoleKind::rate_limiter, service_id_}; }

  std::vector<Metric> get_metrics() const override {
    return {{"limited_team_count", static_cast<double>(lagging_teams_.size())}};
  }

 private:
  const Metadata& get_metadata() const { return context_.metadata.get_metadata(); }

  Result<ReportUsageReply> handle_report_usage(ReportUsageRequest request) {
    ReportUsageReply reply;
    if (request.kind == OperationKind::commit) {
      for (const auto& [team, lag] : lagging_teams_) reply.lagging_teams.push_back(team);
      reply.catching_up_teams = catch_ups_.list_teams();
    }
    for (auto& [tenant, sample] : running_samples_) {
      reply.sampled_tenants.push_back(tenant);
      const auto part = std::ranges::find(request.samples, tenant, &OperationSample::tenant);
      if (part == request.samples.end()) continue;
      merge_samples(request.kind == OperationKind::read ? sample.reads : sample.commits, *part);
    }
    history_.record_report(request, context_.runtime.get_time());
    reply.allowances =
        usage_.record_report(std::move(request), get_metadata(), context_.runtime.get_time());
    return reply;
  }

  Task<> poll_teams() {
    while (true) {
      co_await sleep_until_tick(context_.runtime, options_.poll_interval);
      usage_.remove_reports_before(context_.runtime.get_time() - kReportLifetime);
      if (!usage_.has_commit_reports() && lagging_teams_.empty() && catch_ups_.list_teams().empty())
        continue;
      const std::optional<MemberLags> lags = co_await fetch_member_lags();
      lagging_teams_ = lags.has_value() ? compute_team_lags(*lags, get_metadata()) : TeamLags();
      if (lags.has_value()) catch_ups_.record_lags(*lags, context_.runtime.get_time());
      std::erase_if(lagging_teams_,
                    [this](const auto& entry) { return entry.second <= options_.max_team_lag; });
    }
  }

  Task<std::optional<MemberLags>> fetch_member_lags() {
    const std::shared_ptr<const ClusterView> view = context_.views.get();
    auto nodes_call =
        context_.transport.call({view->controller, kControllerService}, ListNodesRequest{});
    auto version_call = context_.transport.call(view->transaction_roles.sequencer.get_endpoint(),
                                                CommittedVersionRequest{});
    const Result<ListNodesReply> nodes = co_await nodes_call.get_result(kRequestTimeout);
    const Result<CommittedVersionReply> version = co_await version_call.get_result(kRequestTimeout);
    if (!nodes.is_ok() || !version.is_ok()) co_return std::nullopt;
    co_return measure_member_lags(nodes->nodes, get_metadata(), view->get_generation(),
                                  version->committed_version);
  }

  Task<Result<DescribeLoadReply>> handle_describe_load(DescribeLoadRequest request) {
    DescribeLoadReply reply;
    reply.hottest_ranges = co_await fetch_hottest_ranges({});
    describe_team_lags(lagging_teams_, get_metadata(), {}, reply.throttling_reasons);
    for (const TeamId team : catch_ups_.list_teams()) {
      reply.throttling_reasons.push_back(fmt::format(
          "a member of storage team {} catches up; its heaviest writers get half their rate",
          team));
    }
    history_.describe_tenants(get_metadata(), request.window, context_.runtime.get_time(), reply);
    usage_.describe_refusals(get_metadata(), reply.throttling_reasons);
    describe_refused_growth(*context_.views.get(), get_metadata(), {}, reply.throttling_reasons);
    co_return reply;
  }

  Task<Result<TenantSample>> handle_sample_tenant(SampleTenantRequest request) {
    if (request.duration < SampleTenantRequest::kMinDuration ||
        request.duration > SampleTenantRequest::kMaxDuration) {
      co_return make_error(ErrorCode::invalid_argument, "duration {} s is not from {} to {} s",
                           to_seconds(request.duration),
                           to_seconds(SampleTenantRequest::kMinDuration),
                           to_seconds(SampleTenantRequest::kMaxDuration));
    }
    if (running_samples_.size() == kMaxRunningSampleCount) {
      co_return make_error(ErrorCode::server_overloaded, "{} tenants are being sampled",
                           running_samples_.size());
    }
    const auto running = running_samples_.insert(running_samples_.end(), {request.tenant});
    const absl::Cleanup end_sample = [&] { running_samples_.erase(running); };
    co_await sleep_for(kSampleStartDelay);
    running->sample = {request.duration};
    co_await sleep_for(request.duration);
    TenantSample sample = running->sample;
    sample.hottest_ranges = co_await fetch_hottest_ranges(request.tenant);
    describe_team_lags(lagging_teams_, get_metadata(), request.tenant, sample.throttling_reasons);
    describe_refused_growth(*context_.views.get(), get_metadata(), request.tenant,
                            sample.throttling_reasons);
    co_return sample;
  }

  Task<std::vector<HotRange>> fetch_hottest_ranges(std::optional<TenantId> only_tenant) {
    std::vector<rpc::Call<ResolverLoadReply>> calls;
    for (const RoleInstance& resolver : context_.views.get()->transaction_roles.resolvers) {
      calls.push_back(context_.transport.call(resolver.get_endpoint(), ResolverLoadRequest{}));
    }
    std::vector<HotRange> ranges;
    for (rpc::Call<ResolverLoadReply>& call : calls) {
      const Result<ResolverLoadReply> load = co_await call.get_result(kRequestTimeout);
      if (!load.is_ok()) continue;
      for (const ConflictRate& rate : load->conflict_rates) {
        if (only_tenant.value_or(rate.tenant) != rate.tenant) continue;
        const TenantInfo* tenant = get_metadata().find_tenant(rate.tenant);
        if (tenant != nullptr) ranges.push_back({tenant->name, rate.range, rate.per_second});
      }
    }
    keep_largest(ranges, kDescribedRangeCount, &HotRange::conflicts_per_second);
    co_return ranges;
  }

  RoleContext context_;
  RateLimiterOptions options_;
  rpc::ServiceId service_id_;
  UsageTable usage_;
  UsageHistory history_;
  TeamLags lagging_teams_;
  CatchUpDetector catch_ups_;
  std::list<RunningSample> running_samples_;
  TaskGroup tasks_;
  rpc::Service service_;
};

}  // namespace
}  // namespace cirrus::rate_limiter

namespace cirrus {

std::unique_ptr<Role> start_rate_limiter(RoleContext context, const RateLimiterOptions& options,
                                         rpc::ServiceId service) {
  return std::make_unique<rate_limiter::RateLimiter>(context, options, service);
}

}  // namespace cirrus
