#pragma once

#include "cluster/role.h"
#include "roles/backup/backup_options.h"
#include "roles/backup/task_messages.h"

namespace cirrus::backup {

// Reads pages from the storage nodes, which pace them, and writes them as one object.
Task<Result<PageObject>> copy_pages(RoleContext context, const BackupOptions& options,
                                    ObjectStore& store, CopyPagesRequest request);

}  // namespace cirrus::backup
