#pragma once

#include "protocol/storage_messages.h"
#include "rpc/transport.h"

namespace cirrus {

// Sends `request` to all `replicas`, so that a silent one causes no delay, and returns the first
// successful reply. Otherwise it fails with the last error, or with unavailable.
Task<Result<GetRangeReply>> read_any_replica(rpc::Transport& transport,
                                             std::vector<rpc::Endpoint> replicas,
                                             GetRangeRequest request);

}  // namespace cirrus
