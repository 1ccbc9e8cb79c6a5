#pragma once

#include "backup/repository.h"
#include "cluster/role.h"
#include "protocol/shard_messages.h"
#include "roles/backup/backup_options.h"
#include "roles/backup/object_size_limit.h"
#include "roles/backup/task_messages.h"

namespace cirrus::backup {

// Tries each member of the owning team, beginning at `replica_index`, which a failure advances.
Task<Result<FetchPageReply>> fetch_page(RoleContext context, FetchPageRequest request,
                                        uint32_t& replica_index);

// Reads pages from the storage nodes, which pace them, and writes them as one object.
Task<Result<PageObject>> copy_pages(RoleContext context, const BackupOptions& options,
                                    const Repository& repository, ObjectSizeLimit& size_limit,
                                    CopyPagesRequest request);

}  // namespace cirrus::backup
