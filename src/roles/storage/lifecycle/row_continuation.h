#pragma once

#include "roles/storage/lifecycle/replica_host.h"

namespace cirrus::storage {

// Applies the segments of ReplicaHost::take_continuation() to the stale copy.
//
// Invariant: each batch atomically marks its rows as dropped after its last version. So a repeated
// message applies no mutation twice, and neither does the copy's own stream.
Task<> continue_moved_rows(ReplicaHost& host);

// Applies each ContinueFormerCopyMessage in the same way, while a lossy recovery is pending.
Task<> continue_former_copies(ReplicaHost& host);

}  // namespace cirrus::storage
