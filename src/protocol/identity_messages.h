#pragma once

// Requests to kNodeService about the process and the data directory behind an address.

#include "protocol/coordinator_messages.h"

namespace cirrus {

struct IdentifyReply {
  NodeId node = 0;
  BootId boot_id = 0;
  Address public_address;
  CIRRUS_FIELDS((1, node), (2, boot_id), (3, public_address));
};

struct IdentifyRequest {
  static constexpr rpc::MessageSpec kSpec{"node.identify"};
  using Reply = IdentifyReply;
};

// Has the receiver send an IdentifyRequest to `address`.
struct IdentifyPeerRequest {
  static constexpr rpc::MessageSpec kSpec{"node.identify_peer"};
  using Reply = IdentifyReply;

  Address address;
  CIRRUS_FIELDS((1, address));
};

// Succeeds if `owner`, the answer from the address of `node`, is that of the process `boot_id`.
// Fails with duplicate_node if it is from another process of the same node.
inline Status check_address_owner(const IdentifyReply& owner, const NodeInfo& node,
                                  BootId boot_id) {
  if (owner.boot_id == boot_id) return {};
  if (owner.node != node.id) {
    return make_error(ErrorCode::unavailable, "{} is the address of node {:x}, not of node {:x}",
                      node.address.to_string(), owner.node, node.id);
  }
  return make_error(ErrorCode::duplicate_node,
                    "another process is node {:x} at {}, so this data directory is a copy; use an "
                    "empty data directory and an address of this machine",
                    node.id, node.address.to_string());
}

// Fails with duplicate_node if `owner`, the answer from `previous_address`, is from a process of
// the moved `node` other than `boot_id`.
inline Status check_original_is_stopped(const Result<IdentifyReply>& owner,
                                        const Address& previous_address, const NodeInfo& node,
                                        BootId boot_id) {
  if (!owner.is_ok() || owner->node != node.id || owner->boot_id == boot_id) return {};
  return make_error(ErrorCode::duplicate_node,
                    "node {:x} has been moved to {}, but still runs at {}; stop it there, or use "
                    "an empty data directory",
                    node.id, node.address.to_string(), previous_address.to_string());
}

struct ReadPublishedValueReply {
  std::optional<RegisterValue> value;
  bool has_opened_logs = false;  // If set, `logs` lists every log on the disk.
  std::vector<rpc::ServiceId> logs;
  CIRRUS_FIELDS((1, value), (2, has_opened_logs), (3, logs));
};

// Returns the register value of the newest view that the node has received, also before a restart.
struct ReadPublishedValueRequest {
  static constexpr rpc::MessageSpec kSpec{"node.read_published_value"};
  using Reply = ReadPublishedValueReply;
};

}  // namespace cirrus
