#include "roles/backup/task_dispatcher.h"

#include <set>

#include "backup/history_check.h"
#include "base/probe.h"
#include "cluster/status/cluster_health.h"
#include "runtime/ticks.h"

namespace cirrus::backup {
namespace {

constexpr Duration kRefreshInterval = 5s;
constexpr Duration kProbeInterval = 500ms;
// The worker of a task that takes this long is probed, and has as long to answer.
constexpr Duration kOverdueTimeout = 1500ms;
constexpr Duration kFastProbeTimeout = 500ms;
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

rpc::Call<rpc::Empty> TaskDispatcher::start_probe(const Address& worker) {
  return context_.transport.call({worker, kBackupService}, CheckStoreRequest{destination_});
}

Task<> TaskDispatcher::wait_for_store_loss(Address worker) {
  while (true) {
    co_await sleep_for(kOverdueTimeout);
    const auto [entry, is_new] = recent_checks_.try_emplace(worker);
    const Future<bool> check = entry->second;
    if (is_new) tasks_.spawn(run_check(worker, check));
    const bool is_lost = co_await check;
    if (is_lost) co_return;
  }
}

Task<> TaskDispatcher::run_check(Address worker, Future<bool> is_lost) {
  const bool has_lost_store = co_await detect_store_loss(worker);
  if (has_lost_store) {
    CIRRUS_PROBE("a backup repeats the tasks of a worker that has lost the store");
    table_.record_failure(worker, context_.runtime.get_time());
  }
  is_lost.set_value(has_lost_store);
  co_await sleep_for(kOverdueTimeout);
  recent_checks_.erase(worker);
}

Task<bool> TaskDispatcher::detect_store_loss(Address worker) {
  std::vector<Address> others = table_.list_usable_workers();
  std::erase(others, worker);
  if (others.empty()) others.push_back(context_.node.address);
  if (others.front() == worker) co_return false;
  auto probe = start_probe(worker);
  auto other_probe = start_probe(others[context_.runtime.get_random().draw_below(others.size())]);
  const Result<rpc::Empty> other_reply = co_await other_probe.get_result(kFastProbeTimeout);
  if (!other_reply.is_ok()) co_return false;
  const Result<rpc::Empty> reply = co_await probe.get_result(kOverdueTimeout);
  co_return !reply.is_ok();
}

Task<> TaskDispatcher::probe_worker(Address worker) {
  auto call = start_probe(worker);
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
