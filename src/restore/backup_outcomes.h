#pragma once

// The waits of `backup start` and `backup stop`.
//
// Invariant: each succeeds only for the run of the backup that its own command has seen, and stops
// no other run.

#include "restore/backup_client.h"

namespace cirrus {

// Returns once the started backup can restore a version after the call, and keeps `progress`
// current. If the nodes cannot use the store, it fails, and stops a backup that was not running.
Task<Status> confirm_backup_start(BackupClient client, BackupStart start, BackupProgress& progress);

// Waits up to `timeout` for the commits so far, and stops the backup. Returns its last status.
// Fails with not_restorable if the stopped backup lacks one of those commits.
Task<Result<BackupStatus>> finish_backup(BackupClient client, Duration timeout);

}  // namespace cirrus
