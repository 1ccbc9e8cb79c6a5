#pragma once

#include "backup/repository.h"
#include "cluster/role.h"
#include "roles/backup/backup_options.h"
#include "roles/backup/object_size_limit.h"
#include "roles/backup/task_messages.h"
#include "runtime/semaphore.h"

namespace cirrus::backup {

// What the mutation tasks of one worker share. It bounds the memory and the time of their uploads.
struct MutationUploads {
  // With 100 ms and 30 MB/s on each connection, they carry about 140 MB/s.
  static constexpr size_t kMaxCount = 12;

  ObjectSizeLimit size_limit;
  Semaphore permits{kMaxCount};
};

// Reads the streams from the logs, and meanwhile uploads the objects that are full.
// Requires: the node has a view of the request's generation.
Task<Result<CopyMutationsReply>> copy_mutations(RoleContext context, const BackupOptions& options,
                                                const Repository& repository,
                                                MutationUploads& uploads,
                                                CopyMutationsRequest request);

}  // namespace cirrus::backup
