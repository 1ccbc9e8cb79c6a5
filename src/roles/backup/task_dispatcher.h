#pragma once

#include <map>

#include "cluster/role.h"
#include "protocol/controller_messages.h"
#include "roles/backup/task_messages.h"

namespace cirrus::backup {

// Returns the live stateless nodes that have no role on the transaction path. If they are too few
// for `team_count`, nodes of read version proxies follow, because each delays only its own clients.
std::vector<Address> select_workers(const std::vector<NodeStatus>& nodes, const ClusterView& view,
                                    size_t team_count);

// Spreads tasks over the workers. Without one, the manager's own node runs them.
class TaskDispatcher {
 public:
  explicit TaskDispatcher(RoleContext context);

  // Tasks with the same `index` prefer the same worker. The error names the worker, and later tasks
  // avoid it for a time.
  template <typename Request>
  Task<Result<typename Request::Reply>> run_task(size_t index, Request request) {
    const Address worker = choose_worker(index);
    auto call = context_.transport.call({worker, kBackupService}, request);
    Result<typename Request::Reply> reply = co_await call.get_result(kTaskTimeout);
    if (reply.is_ok()) co_return reply;
    co_return record_failure(worker, reply.get_error());
  }

 private:
  static constexpr Duration kTaskTimeout = 60s;

  Address choose_worker(size_t index);
  Error record_failure(const Address& worker, Error error);
  Task<> refresh_workers();

  RoleContext context_;
  std::vector<Address> workers_;
  std::map<Address, Instant> avoidance_end_times_;
  TaskGroup tasks_;
};

}  // namespace cirrus::backup
