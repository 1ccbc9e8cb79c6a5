#pragma once

#include <absl/cleanup/cleanup.h>

#include "cluster/role.h"
#include "protocol/controller_messages.h"
#include "roles/backup/task_messages.h"
#include "roles/backup/worker_table.h"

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

  // Waits for a worker, which `timeout` excludes. The error names the worker.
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
    auto call = context_.transport.call({worker, kBackupService}, request);
    Result<typename Request::Reply> reply = co_await call.get_result(timeout);
    if (!reply.is_ok()) co_return record_failure(worker, reply.get_error());
    const Instant now = context_.runtime.get_time();
    table_.record_success(worker, now - start_time, now);
    co_return reply;
  }

  size_t count_workers() const { return table_.list_usable_workers().size(); }

 private:
  Error record_failure(const Address& worker, Error error);
  Task<> refresh_workers();
  Task<> start_probes();
  Task<> probe_worker(Address worker);

  RoleContext context_;
  BackupDestination destination_;
  WorkerTable table_;
  Condition table_changed_;
  TaskGroup tasks_;
};

}  // namespace cirrus::backup
