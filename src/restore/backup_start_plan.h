#pragma once

#include "backup/repository.h"
#include "client/database.h"

namespace cirrus {

// Prepares the store, and returns the configuration with which the cluster of `status` backs up to
// it. Without `retention`, it keeps that of the running backup, or else that of the store.
//
// Fails with invalid_argument if another backup runs, with backup_not_found if this process does
// not see the store of the running one, and with wrong_cluster if another cluster writes to it.
Task<Result<BackupConfiguration>> plan_backup_start(Database& database, BackupStatus status,
                                                    backup::StoreAccess store,
                                                    std::optional<Duration> retention);

}  // namespace cirrus
