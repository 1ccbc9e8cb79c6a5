#pragma once

// What a peer with another wire version may do. Invariant: only a process with at least
// kOldestNodeWireVersion acts as a node or starts a history.

#include "rpc/frame.h"

namespace cirrus::rpc {

// Each fails with incompatible_protocol.
Status check_common_wire_version(const Hello& peer_hello, const Address& peer_address);
Status check_node_wire_version(const Hello& node_hello, const Address& node_address);
Status check_message_wire_version(uint32_t message_type, uint32_t peer_wire_version);

}  // namespace cirrus::rpc
