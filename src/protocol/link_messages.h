#pragma once

// Requests with which the controller tests the network between nodes.

#include <vector>

#include "protocol/identifiers.h"

namespace cirrus {

// Every node has this service.
inline constexpr rpc::ServiceId kLinkService = 16;

struct PingRequest {
  static constexpr rpc::MessageSpec kSpec{"link.ping"};
  using Reply = rpc::Empty;
};

struct PingPeersReply {
  std::vector<NodeId> unreachable_peers;
  CIRRUS_FIELDS((1, unreachable_peers));
};

// Replies once every peer has answered a ping, or after `timeout`.
struct PingPeersRequest {
  static constexpr rpc::MessageSpec kSpec{"link.ping_peers"};
  using Reply = PingPeersReply;

  std::vector<NodeInfo> peers;
  Duration timeout{};
  CIRRUS_FIELDS((1, peers), (2, timeout));
};

}  // namespace cirrus
