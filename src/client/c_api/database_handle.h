#pragma once

#include "client/c_api/handle.h"
#include "client/database.h"

// NOLINTBEGIN(readability-identifier-naming)

struct FDB_database : cirrus::c_api::Handle {
  // Empty if the database was opened from a connection string.
  std::string cluster_file_path;
  cirrus::ClusterFile cluster_file;
  // Each disabling option adds 1, and each enabling one subtracts 1. Transactions start from it.
  int snapshot_read_your_writes_disable_count = 0;
  std::optional<cirrus::Database> database;
};

struct FDB_tenant : cirrus::c_api::Handle {
  boost::intrusive_ptr<FDBDatabase> database;
  std::optional<cirrus::Tenant> tenant;
};

// NOLINTEND(readability-identifier-naming)
