#include "node/monitoring.h"

#include <algorithm>

#include "cluster/status/stop_conditions.h"
#include "node/prometheus_text.h"
#include "protocol/coordinator_messages.h"
#include "protocol/proxy_messages.h"
#include "runtime/combinators.h"

namespace cirrus::node {
namespace {

constexpr Duration kUnhealthyDiskStall = 2s;
constexpr Duration kReadVersionTimeout = 2s;
constexpr Duration kStopCheckTimeout = 2s;

std::optional<std::string> find_local_problem(const NodeObservation& observation) {
  const NodeReport& report = observation.description.report;
  if (observation.fence_cause) return "the node is fenced, because " + *observation.fence_cause;
  if (report.is_stopping) return "the node is stopping";
  if (!observation.is_registered) return "the node has no view from a current controller";
  const Duration stall = std::max(report.disk_stall, report.engine_call_stall);
  if (stall >= kUnhealthyDiskStall) {
    return fmt::format("a disk operation has taken {:.1f} s", to_seconds(stall));
  }
  return std::nullopt;
}

HttpResponse make_refusal(const std::string& problem) {
  return {"503 Service Unavailable", problem + "\n"};
}

}  // namespace

Monitoring::Monitoring(rpc::Transport& transport, const NodeOptions& options,
                       std::unique_ptr<Listener> listener,
                       std::function<NodeObservation()> observe_node)
    : transport_(transport),
      options_(options),
      observe_node_(std::move(observe_node)),
      server_(transport.get_runtime(), std::move(listener),
              [this](std::string path) { return handle_request(std::move(path)); }) {}

Task<HttpResponse> Monitoring::handle_request(std::string path) {
  if (path == "/metrics") co_return HttpResponse{.body = co_await collect_metrics(observe_node_())};
  if (path != "/health" && path != "/safe-to-stop") {
    co_return HttpResponse{"404 Not Found", "use /metrics, /health or /safe-to-stop\n"};
  }
  const std::optional<std::string> problem = co_await find_health_problem();
  if (problem.has_value()) co_return make_refusal(*problem);
  if (path == "/health") co_return HttpResponse{.body = "ok\n"};
  co_return co_await fetch_stop_advice();
}

Task<std::optional<std::string>> Monitoring::find_health_problem() {
  std::optional<std::string> problem = find_local_problem(observe_node_());
  if (problem.has_value()) co_return problem;
  const std::optional<Version> version =
      co_await run_with_timeout(fetch_read_version(), kReadVersionTimeout);
  if (version.has_value()) co_return std::nullopt;
  co_return "the cluster issues no read version";
}

// The controller decides. The preceding health check shows that it is the current one.
Task<HttpResponse> Monitoring::fetch_stop_advice() {
  const DescribeNodeReply node = observe_node_().description;
  auto call = transport_.call({node.view->controller, kControllerService},
                              CheckStopRequest{node.report.node});
  const Result<StopApproval> reply = co_await call.get_result(kStopCheckTimeout);
  if (!reply.is_ok()) co_return make_refusal(reply.get_error().message);
  if (!reply->pauses_transactions) co_return HttpResponse{.body = "ok\n"};
  co_return HttpResponse{.body = fmt::format("ok\n{}\n", kPauseWarning)};
}

// Follows the view through a recovery.
Task<Version> Monitoring::fetch_read_version() {
  while (true) {
    const std::optional<ClusterView> view = observe_node_().description.view;
    if (view.has_value() && !view->read_version_proxies.empty()) {
      const RoleInstance& proxy =
          transport_.get_runtime().get_random().draw_element(view->read_version_proxies);
      auto call = transport_.call(proxy.get_endpoint(), ReadVersionRequest{});
      const Result<ReadVersionReply> reply = co_await call.get_result(kReadVersionTimeout / 2);
      if (reply.is_ok()) co_return reply->version;
    }
    co_await sleep_for(kReadVersionTimeout / 10);
  }
}

Task<std::string> Monitoring::collect_metrics(NodeObservation observation) {
  const DescribeNodeReply& node = observation.description;
  PrometheusText text;
  text.add_node(node);
  const std::optional<std::string> problem = co_await find_health_problem();
  text.add("node_healthy", problem.has_value() ? 0 : 1);
  if (const std::shared_ptr<rpc::TlsContext>& tls = options_.transport.tls) {
    text.add("node_credential_expiry_timestamp_seconds",
             to_seconds(tls->get_credential().expiry_time.time_since_epoch()));
  }
  // One node reports for the whole cluster, so that a scrape of all nodes costs one status.
  if (std::ranges::count(node.report.roles, RoleKind::controller, &RoleHealth::kind) > 0) {
    ClusterFile cluster_file = options_.cluster_file;
    if (node.view.has_value())
      cluster_file.coordinators = get_addresses(node.view->state.coordinators);
    // With this window, a spike between two scrapes still shows in the later one.
    const StatusOptions options{.include_largest_tenants = true,
                                .load_window = DescribeLoadRequest::kMaxWindow};
    const ClusterStatus status =
        co_await fetch_cluster_status(transport_, std::move(cluster_file), options);
    text.add_cluster(status);
    text.add_tenants(status, options_.do_metrics_name_tenants);
  }
  co_return text.to_string();
}

}  // namespace cirrus::node
