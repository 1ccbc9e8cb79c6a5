#pragma once

// Requests that test the network between nodes.

#include <vector>

#include "protocol/identifiers.h"

namespace cirrus {

// A link that carries this much is overloaded, and its roles would overload any other.
inline constexpr double kMinBusyBytesPerSecond = 1.5e6;

// A message with this much padding exceeds an Ethernet frame.
inline constexpr size_t kLargePacketBytes = 1600;

struct PingRequest {
  static constexpr rpc::MessageSpec kSpec{"link.ping"};
  using Reply = rpc::Empty;

  Bytes padding;  // Ignored by the receiver.
  CIRRUS_FIELDS((1, padding));
};

struct ProgressReply {
  Duration batch_wait{};        // The longest of the node's roles.
  uint64_t reserved_bytes = 0;  // For large commits.
  CIRRUS_FIELDS((1, batch_wait), (2, reserved_bytes));
};

struct ProgressRequest {
  static constexpr rpc::MessageSpec kSpec{"link.get_progress"};
  using Reply = ProgressReply;
};

struct LinkProbeReply {
  std::string zone;
  bool is_controller = false;
  Duration round_trip{};            // From the answering node to its nearest other zone.
  bool has_high_bandwidth = false;  // In the answering node's last bandwidth probe.
  Duration padding_delay{};         // How long the caller should wait before its next padded probe.
  std::string availability_zone;
  CIRRUS_FIELDS((1, zone), (2, is_controller), (3, round_trip), (4, has_high_bandwidth),
                (5, padding_delay), (6, availability_zone));
};

// To kLinkMonitorService.
struct LinkProbeRequest {
  static constexpr rpc::MessageSpec kSpec{"link_monitor.probe"};
  using Reply = LinkProbeReply;

  Bytes padding;  // Ignored by the receiver.
  CIRRUS_FIELDS((1, padding));
};

struct PingPeersReply {
  std::vector<NodeId> unreachable_peers;
  // The connection to one of them carried kMinBusyBytesPerSecond, so its ping may only be queued.
  bool is_link_busy = false;
  CIRRUS_FIELDS((1, unreachable_peers), (2, is_link_busy));
};

// Replies once every peer has answered a ping, or after `timeout`.
struct PingPeersRequest {
  static constexpr rpc::MessageSpec kSpec{"link.ping_peers"};
  using Reply = PingPeersReply;

  std::vector<NodeInfo> peers;
  Duration timeout{};
  // Whether each ping has kLargePacketBytes, so that it fails on a link that loses such packets.
  bool is_padded = false;
  CIRRUS_FIELDS((1, peers), (2, timeout), (3, is_padded));
};

}  // namespace cirrus
