#pragma once

#include <string>

#include "cluster/role.h"
#include "roles/storage/storage_options.h"
#include "roles/storage/transfer/rebuild_progress.h"
#include "roles/storage/transfer/stream_spool.h"
#include "roles/storage/transfer/transfer_messages.h"

namespace cirrus::storage {

// Copies the requested checkpoint from `source` into the new `directory`, makes it durable, and
// returns the bytes received. After a failure, kTransferDirectory keeps the complete files for the
// next call. A local disk failure ends the process. It starts `spool` at the checkpoint's version.
Task<Result<uint64_t>> receive_checkpoint(RoleContext context, const StorageOptions& options,
                                          NodeInfo source, CopyCheckpointRequest request,
                                          std::string directory, RebuildProgress& progress,
                                          StreamSpool& spool);

}  // namespace cirrus::storage
