#pragma once

#include "backup/restore_plan.h"
#include "client/database.h"
#include "restore/restore_options.h"

namespace cirrus {

struct RestoreRequest {
  backup::StoreAccess store;
  // Without it, all tenants with their locks and the default quota are restored, and the cluster
  // must be empty.
  std::optional<Bytes> tenant_name;
  std::optional<Bytes> new_name;
  backup::RestorePoint point;
  RestoreOptions options;
};

// Fails with backup_not_found, wrong_key, not_restorable, tenant_not_found, tenant_already_exists
// or tenant_not_empty before it writes a row, and later with the error of an object or a commit. It
// continues an interrupted restore of the same tenants, version and options.
Task<Status> restore_tenants(Database& database, RestoreRequest request, RestoreProgress& progress);

// Restores the newest export in `store` as tenant `name`. Fails with invalid_argument for a backup.
Task<Status> import_tenant(Database& database, backup::StoreAccess store, Bytes name,
                           RestoreOptions options, RestoreProgress& progress);

}  // namespace cirrus
