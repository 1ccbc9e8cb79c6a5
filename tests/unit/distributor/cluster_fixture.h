#pragma once

#include <gtest/gtest.h>

#include "roles/distributor/distributor.h"
#include "simulator/checks/replica_comparison.h"
#include "simulator/simulated_cluster.h"

namespace cirrus::simulator {

inline std::string describe(const Status& status) {
  return status.is_ok() ? "ok" : get_error_definition(status.get_error().code).name;
}

// Five machines for the transaction roles, and `storage_count` machines for storage.
inline ClusterOptions make_cluster_options(size_t storage_count) {
  ClusterOptions options;
  options.machines.assign(5, {kStatelessOnly, kLogOnly});
  options.machines.insert(options.machines.end(), storage_count, {kStorageOnly});
  options.roles.distributor->failure_timeout = 3s;
  options.roles.distributor->measurement_interval = 500ms;
  options.roles.distributor->min_split_bytes = 10 * kKibibyte;
  return options;
}

inline Task<Status> write_key(Database& database, Bytes tenant, Bytes key, Bytes value) {
  Transaction transaction(database, database.open_tenant(tenant));
  while (true) {
    transaction.set(key, value);
    Status status = co_await transaction.commit();
    if (status.is_ok()) co_return status;
    status = co_await transaction.on_error(status.get_error());
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
}

inline Task<Result<std::optional<Bytes>>> read_key(Database& database, Bytes tenant, Bytes key) {
  return run_transaction(database, database.open_tenant(tenant),
                         [key](Transaction& transaction) { return transaction.get(key); });
}

inline Task<Status> clear_keys(Transaction& transaction) {
  transaction.clear_range("", "\xff");
  co_return Status();
}

}  // namespace cirrus::simulator
