#pragma once

// The checks of clones, exports, imports and locks of a modeled tenant, while it is written.

#include "backup/repository.h"
#include "restore/restore_options.h"
#include "simulator/checks/modeled_tenant.h"

namespace cirrus::simulator {

RestoreOptions draw_restore_options(Random& random);
// Half of the results have a key.
backup::StoreAccess draw_store_access(Random& random, std::string url);
Bytes draw_copy_name(Random& random);

// Whether a fault of the cluster explains that a command has failed with `error`.
bool is_explained_by_faults(const Error& error);

// Fails with check_failed if tenant `name` exists although its creation has failed with `error`.
Task<Status> check_absence(Database& database, Bytes name, Error error);

// Compares tenant `name` with the rows of `original` at `version`, and then deletes it.
Task<Status> check_and_delete_copy(Database& database, ModeledTenant& original, Bytes name,
                                   Version version);

// Runs one of the commands, and checks its result.
Task<Status> check_random_tenant_command(Database& database, ModeledTenant& tenant, Random& random);

}  // namespace cirrus::simulator
