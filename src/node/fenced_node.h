#pragma once

#include "node/node.h"
#include "protocol/fence_messages.h"

namespace cirrus::node {

// Stores `fence` in the identity, and then only reports it to the cluster, until the shutdown. It
// opens no role's files, and returns only if the identity cannot be written.
Task<Error> run_fenced_node(rpc::Transport& transport, const NodeOptions& options, NodeFence fence);

}  // namespace cirrus::node
