#pragma once

#include "client/transaction.h"

namespace cirrus {

// A commit that fails for lack of space has not applied, and on_error() does not retry it.
// Workloads wait for space instead, since faults fill disks and set storage quotas temporarily.
inline constexpr Duration kFullDiskRetryDelay = 300ms;

inline bool is_lack_of_space(const Status& status) {
  return status.has_error(ErrorCode::disk_full) ||
         status.has_error(ErrorCode::storage_quota_exceeded);
}

// As Transaction::on_error(), but it also retries after a lack of space.
inline Task<Status> prepare_retry(Transaction& transaction, Error error) {
  if (is_lack_of_space(error)) {
    co_await sleep_for(kFullDiskRetryDelay);
    error.code = ErrorCode::server_overloaded;
  }
  co_return co_await transaction.on_error(std::move(error));
}

// Calls `make_task` until its Task<Status> does not fail for lack of space.
template <typename Function>
Task<Status> retry_while_disk_full(Function make_task) {
  while (true) {
    const Status status = co_await make_task();
    if (!is_lack_of_space(status)) co_return status;
    co_await sleep_for(kFullDiskRetryDelay);
  }
}

inline Task<Status> apply_tenant_changes(Database& database, TenantChanges changes) {
  return retry_while_disk_full([&database, changes] { return database.change_tenants(changes); });
}

}  // namespace cirrus
