#pragma once

// Copies of a live tenant, at one version at or after the call. They need no backup. Each fails
// with tenant_not_found if the tenant is missing or is deleted meanwhile, and begins again if the
// logs lose a version that it needs.

#include "backup/repository.h"
#include "client/database.h"
#include "restore/restore_options.h"

namespace cirrus {

// The clone has the tenant's quotas, and is not locked.
Task<Status> clone_tenant(Database& database, Bytes name, Bytes new_name, RestoreOptions options,
                          RestoreProgress& progress);

// Writes a backup whose window has one version. A further export of the tenant adds a window.
Task<Status> export_tenant(Database& database, Bytes name, backup::StoreAccess store,
                           RestoreProgress& progress);

}  // namespace cirrus
