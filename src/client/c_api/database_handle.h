#pragma once

#include "client/c_api/handle.h"
#include "client/c_api/per_thread_handle.h"
#include "client/database.h"

namespace cirrus::c_api {

struct DatabaseHandle : Handle {
  // Empty if the database was opened from a connection string.
  std::string cluster_file_path;
  ClusterFile cluster_file;  // As it was opened.
  // Each disabling option adds 1, and each enabling one subtracts 1. Transactions start from it.
  int snapshot_read_your_writes_disable_count = 0;
  bool reports_conflicting_keys = false;
  std::optional<Database> database;
};

struct TenantHandle : Handle {
  boost::intrusive_ptr<DatabaseHandle> database;
  std::optional<Tenant> tenant;
};

}  // namespace cirrus::c_api

// NOLINTBEGIN(readability-identifier-naming)
struct FDB_database : cirrus::c_api::PerThreadHandle<cirrus::c_api::DatabaseHandle> {};
struct FDB_tenant : cirrus::c_api::PerThreadHandle<cirrus::c_api::TenantHandle> {};
// NOLINTEND(readability-identifier-naming)
