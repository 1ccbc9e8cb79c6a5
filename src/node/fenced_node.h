#pragma once

#include "node/node.h"
#include "protocol/fence_messages.h"

namespace cirrus::node {

// Stores `fence` in the identity, and then only reports it to the cluster and at /health, until the
// shutdown. It opens no role's files, and returns only if that write or the listener fails.
Task<Error> run_fenced_node(rpc::Transport& transport, const NodeOptions& options, NodeFence fence);

}  // namespace cirrus::node
