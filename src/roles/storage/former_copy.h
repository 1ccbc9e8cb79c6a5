#pragma once

// A salvage uses one copy of each node. A node that also has a FormerCopy chooses between the two.

#include "cluster/role.h"
#include "roles/storage/persistence/disk_format.h"

namespace cirrus::storage {

// Returns the description of `former` if no other node confirms its ranges, and if `current` adds
// nothing to the logs and the other nodes' copies. Otherwise returns `current`, which describes the
// open copy. `forced_version` is that of the DescribeCopyRequest.
Task<CopyDescription> choose_salvage_copy(RoleContext context, CopyDescription current,
                                          FormerCopy former, Version forced_version);

}  // namespace cirrus::storage
