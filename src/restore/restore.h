#pragma once

// Invariant: a restored tenant has a new id, and gets its name only after all of its rows have
// committed. A restore that fails, or whose process ends, leaves no tenant that anyone can see.

#include "backup/restore_plan.h"
#include "client/database.h"
#include "restore/restore_options.h"

namespace cirrus {

struct RestoreRequest {
  std::string url;
  // Without it, all tenants and the default quota are restored, and the cluster must be empty.
  std::optional<Bytes> tenant_name;
  std::optional<Bytes> new_name;
  backup::RestorePoint point;
  RestoreOptions options;
  // Called if the cluster's version is below the argument. It must return once no later commit can
  // have a lower version, so that versionstamped keys stay in order.
  std::function<Task<Status>(Version)> advance_version;
};

// The fields are set as the restore proceeds.
struct RestoreProgress {
  Version version = 0;
  size_t tenant_count = 0;
  uint64_t written_bytes = 0;
};

// Fails with backup_not_found, not_restorable, tenant_not_found, tenant_already_exists or
// tenant_not_empty before it writes a row, and later with the error of an object or a commit.
Task<Status> restore_tenants(Database& database, RestoreRequest request, RestoreProgress& progress);

}  // namespace cirrus
