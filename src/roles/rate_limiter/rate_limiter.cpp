#include "roles/rate_limiter/rate_limiter.h"

#include "base/keep_largest.h"
#include "protocol/resolver_messages.h"
#include "protocol/sequencer_messages.h"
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
      if (!usage_.has_commit_reports() && lagging_teams_.empty()) continue;
      lagging_teams_ = co_await fetch_team_lags();
      std::erase_if(lagging_teams_,
                    [this](const auto& entry) { return entry.second <= options_.max_team_lag; });
    }
  }

  Task<TeamLags> fetch_team_lags() {
    const std::shared_ptr<const ClusterView> view = context_.views.get();
    auto nodes_call =
        context_.transport.call({view->controller, kControllerService}, ListNodesRequest{});
    auto version_call = context_.transport.call(view->transaction_roles.sequencer.get_endpoint(),
                                                CommittedVersionRequest{});
    const Result<ListNodesReply> nodes = co_await nodes_call.get_result(kRequestTimeout);
    const Result<CommittedVersionReply> version = co_await version_call.get_result(kRequestTimeout);
    if (!nodes.is_ok() || !version.is_ok()) co_return {};
    co_return measure_team_lags(nodes->nodes, get_metadata(), view->get_generation(),
                                version->committed_version);
  }

  Task<Result<DescribeLoadReply>> handle_describe_load(DescribeLoadRequest request) {
    DescribeLoadReply reply;
    reply.hottest_ranges = co_await fetch_hottest_ranges();
    for (const auto& [team, lag] : lagging_teams_) {
      reply.throttling_reasons.push_back(
          fmt::format("storage team {} lags by {:.2f} s; its heaviest writers wait for it", team,
                      to_seconds(lag)));
    }
    history_.describe_tenants(get_metadata(), request.window, context_.runtime.get_time(), reply);
    usage_.describe_refusals(get_metadata(), reply.throttling_reasons);
    describe_refused_growth(reply.throttling_reasons);
    co_return reply;
  }

  Task<std::vector<HotRange>> fetch_hottest_ranges() {
    std::vector<rpc::Call<ResolverLoadReply>> calls;
    for (const RoleInstance& resolver : context_.views.get()->transaction_roles.resolvers) {
      calls.push_back(context_.transport.call(resolver.get_endpoint(), ResolverLoadRequest{}));
    }
    std::vector<HotRange> ranges;
    for (rpc::Call<ResolverLoadReply>& call : calls) {
      const Result<ResolverLoadReply> load = co_await call.get_result(kRequestTimeout);
      if (!load.is_ok()) continue;
      for (const ConflictRate& rate : load->conflict_rates) {
        const TenantInfo* tenant = get_metadata().find_tenant(rate.tenant);
        if (tenant != nullptr) ranges.push_back({tenant->name, rate.range, rate.per_second});
      }
    }
    keep_largest(ranges, kDescribedRangeCount, &HotRange::conflicts_per_second);
    co_return ranges;
  }

  void describe_refused_growth(std::vector<std::string>& reasons) const {
    if (context_.views.get()->is_log_space_low) {
      reasons.emplace_back("a log's disk is almost full; only clears commit");
    }
    for (const auto& [id, team] : get_metadata().get_teams()) {
      for (const GrowthRestriction& restriction : team.restrictions) {
        const TenantInfo* tenant = get_metadata().find_tenant(restriction.tenant);
        if (tenant == nullptr) continue;
        reasons.push_back(
            fmt::format("tenant \"{}\" has almost filled storage team {}; only its clears commit",
                        escape_bytes(tenant->name), id));
      }
      if (!team.is_full) continue;
      reasons.push_back(fmt::format("storage team {} is almost full; only clears commit", id));
    }
    for (const auto& [name, id] : get_metadata().get_restricted_tenants()) {
      if (!get_metadata().find_tenant(id)->is_over_storage_quota) continue;
      reasons.push_back(fmt::format("tenant \"{}\" exceeds its storage quota; only clears commit",
                                    escape_bytes(name)));
    }
  }

  RoleContext context_;
  RateLimiterOptions options_;
  rpc::ServiceId service_id_;
  UsageTable usage_;
  UsageHistory history_;
  TeamLags lagging_teams_;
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
