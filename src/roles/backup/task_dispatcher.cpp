#include "roles/backup/task_dispatcher.h"

#include <set>

#include "backup/history_check.h"
#include "cluster/status/cluster_health.h"
#include "runtime/ticks.h"

namespace cirrus::backup {
namespace {

constexpr Duration kRefreshInterval = 5s;
constexpr Duration kProbeInterval = 500ms;
// One node that copied the streams of 95 teams lagged by 10 s (journal/fleet.md).
constexpr size_t kTeamsPerWorker = 16;

}  // namespace

std::vector<Address> select_workers(const std::vector<NodeStatus>& nodes, const ClusterView& view,
                                    size_t team_count) {
  std::set<NodeId> busy_nodes;
  std::set<NodeId> proxy_nodes;
  for (const RoleAssignment& assignment : list_role_assignments(view)) {
    const RoleKind kind = assignment.kind;
    const bool is_light = kind == RoleKind::coordinator || kind == RoleKind::distributor ||
                          kind == RoleKind::rate_limiter;
    if (!assignment.is_current || is_light) continue;
    (kind == RoleKind::read_version_proxy ? proxy_nodes : busy_nodes).insert(assignment.node.id);
  }
  std::vector<Address> workers;
  std::vector<Address> proxies;
  for (const NodeStatus& status : nodes) {
    const NodeInfo& node = status.report.node;
    if (status.is_alive && !status.is_suspect && status.report.capabilities.stateless &&
        !busy_nodes.contains(node.id) && !view.state.configuration.is_drained(node.id)) {
      (proxy_nodes.contains(node.id) ? proxies : workers).push_back(node.address);
    }
  }
  for (const Address& proxy : proxies) {
    if (workers.size() * kTeamsPerWorker < team_count) workers.push_back(proxy);
  }
  return workers;
}

TaskDispatcher::TaskDispatcher(RoleContext context, BackupDestination destination,
                               size_t max_tasks_per_worker, Duration normal_duration)
    : context_(context),
      destination_(std::move(destination)),
      table_(context.node.address, max_tasks_per_worker, normal_duration),
      tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(refresh_workers());
  tasks_.spawn(start_probes());
}

Task<> TaskDispatcher::start_probes() {
  for (;; co_await sleep_until_tick(context_.runtime, kProbeInterval)) {
    for (Address& worker : table_.begin_probes(context_.runtime.get_time())) {
      tasks_.spawn(probe_worker(std::move(worker)));
    }
    // The estimates change with time.
    table_changed_.notify_all();
  }
}

Task<> TaskDispatcher::probe_worker(Address worker) {
  auto call = context_.transport.call({worker, kBackupService}, CheckStoreRequest{destination_});
  const Result<rpc::Empty> reply = co_await call.get_result(kTaskTimeout);
  table_.end_probe(worker, reply.is_ok(), context_.runtime.get_time());
}

Error TaskDispatcher::record_failure(const Address& worker, Error error) {
  if (!is_gap(error)) table_.record_failure(worker, context_.runtime.get_time());
  if (error.message.empty()) error.message = get_error_definition(error.code).description;
  return make_error(error.code, "node {}: {}", worker.to_string(), error.message);
}

Task<> TaskDispatcher::refresh_workers() {
  for (;; co_await sleep_for(kRefreshInterval)) {
    auto call = context_.transport.call({context_.views.get()->controller, kControllerService},
                                        ListNodesRequest{});
    const Result<ListNodesReply> reply = co_await call.get_result(kRefreshInterval);
    if (!reply.is_ok()) continue;
    table_.set_workers(select_workers(reply->nodes, *context_.views.get(),
                                      context_.metadata.get_metadata().get_teams().size()));
  }
}

}  // namespace cirrus::backup
