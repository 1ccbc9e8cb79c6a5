#pragma once

#include <absl/cleanup/cleanup.h>

#include "cluster/role.h"
#include "protocol/controller_messages.h"
#include "roles/backup/task_messages.h"
#include "roles/backup/worker_table.h"
#include "runtime/combinators.h"
#include "runtime/future.h"

namespace cirrus::backup {

// Returns the live stateless nodes that have no role on the transaction path. If they are too few
// for `team_count`, nodes of read version proxies follow, because each delays only its own clients.
std::vector<Address> select_workers(const std::vector<NodeStatus>& nodes, const ClusterView& view,
                                    size_t team_count);

// Spreads one kind of task over the workers, as its WorkerTable decides.
class TaskDispatcher {
 public:
  static constexpr Duration kTaskTimeout = 60s;

  TaskDispatcher(RoleContext context, BackupDestination destination, size_t max_tasks_per_worker,
                 Duration normal_duration);

  // Waits for a worker, which `timeout` excludes. The error names the worker. If that worker loses
  // the store, another one runs the task too, and the first result counts.
  template <typename Request>
  Task<Result<typename Request::Reply>> run_task(Request request, Duration timeout = kTaskTimeout) {
    std::optional<Address> choice;
    while (!(choice = table_.begin_task(context_.runtime.get_time())).has_value()) {
      co_await table_changed_.wait();
    }
    const Address worker = *choice;
    const Instant start_time = context_.runtime.get_time();
    const absl::Cleanup end_task = [&] {
      table_.end_task(worker, start_time);
      table_changed_.notify_all();
    };
    std::optional<Result<typename Request::Reply>> reply;
    co_await race(store_result(call_worker(worker, request, timeout), reply),
                  store_result(replace_worker(worker, request, timeout), reply));
    co_return *std::move(reply);
  }

  size_t count_workers() const { return table_.list_usable_workers().size(); }

 private:
  template <typename Request>
  Task<Result<typename Request::Reply>> call_worker(Address worker, const Request& request,
                                                    Duration timeout) {
    const Instant start_time = context_.runtime.get_time();
    auto call = context_.transport.call({worker, kBackupService}, request);
    Result<typename Request::Reply> reply = co_await call.get_result(timeout);
    if (!reply.is_ok()) co_return record_failure(worker, reply.get_error());
    const Instant now = context_.runtime.get_time();
    table_.record_success(worker, now - start_time, now);
    co_return reply;
  }

  template <typename Request>
  Task<Result<typename Request::Reply>> replace_worker(Address worker, const Request& request,
                                                       Duration timeout) {
    co_await wait_for_store_loss(worker);
    co_return co_await run_task(request, timeout);
  }

  // Returns once a check shows that `worker` has lost the store. Its tasks share the checks.
  Task<> wait_for_store_loss(Address worker);
  Task<> run_check(Address worker, Future<bool> is_lost);
  // Whether `worker` does not pass a probe that another node passes at once. A slow store delays
  // both, so it causes no second upload.
  Task<bool> detect_store_loss(Address worker);
  rpc::Call<rpc::Empty> start_probe(const Address& worker);
  Error record_failure(const Address& worker, Error error);
  Task<> refresh_workers();
  Task<> start_probes();
  Task<> probe_worker(Address worker);

  RoleContext context_;
  BackupDestination destination_;
  WorkerTable table_;
  Condition table_changed_;
  std::map<Address, Future<bool>> recent_checks_;
  TaskGroup tasks_;
};

}  // namespace cirrus::backup
