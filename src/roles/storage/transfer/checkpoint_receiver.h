#pragma once

#include <string>

#include "cluster/role.h"
#include "roles/storage/storage_options.h"

namespace cirrus::storage {

// Copies a checkpoint of `team` from `source` into the new `directory`, makes it durable, and
// returns the bytes received. After a failure, kTransferDirectory keeps the complete files for the
// next call. A local disk failure ends the process.
Task<Result<uint64_t>> receive_checkpoint(RoleContext context, const StorageOptions& options,
                                          NodeInfo source, TeamId team, std::string directory);

}  // namespace cirrus::storage
