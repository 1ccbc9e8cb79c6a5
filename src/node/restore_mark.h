#pragma once

#include "node/node_identity.h"

namespace cirrus::node {

// Marks the data directory of a stopped node as part of the restore `restore_id`, and lifts its
// fence. Blocks. A repetition completes an interrupted call, and changes nothing otherwise. Fails
// with invalid_argument if the directory has no identity, or has already run in that incarnation.
Result<NodeIdentity> mark_restored(FileSystem& file_system, IncarnationId restore_id);

}  // namespace cirrus::node
