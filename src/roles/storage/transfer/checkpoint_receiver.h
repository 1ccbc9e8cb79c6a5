#pragma once

#include <string>

#include "protocol/identifiers.h"
#include "rpc/transport.h"

namespace cirrus::storage {

// Copies a checkpoint of `team` from `source` into the new `directory`, makes it durable, and
// returns the bytes received. After a failure, kTransferDirectory keeps the complete files for the
// next call. A local disk failure ends the process.
Task<Result<uint64_t>> receive_checkpoint(rpc::Transport& transport, NodeInfo source, TeamId team,
                                          std::string directory);

}  // namespace cirrus::storage
