#pragma once

// Requests to kControllerService. A node that is not the controller answers unknown_service.

#include <vector>

#include "protocol/node_messages.h"

namespace cirrus {

// A node's session with the controller: the stream carries each new view, and the controller
// treats the loss of its connection as the failure of the node.
struct RegisterNodeRequest {
  static constexpr rpc::MessageSpec kSpec{"controller.register_node"};
  using Item = ClusterView;

  NodeReport report;
};

// One-way, periodically and at once when a role's health changes.
struct HeartbeatMessage {
  static constexpr rpc::MessageSpec kSpec{"controller.heartbeat"};

  NodeReport report;
};

struct NodeStatus {
  NodeReport report;  // The last one received.
  bool is_alive = false;
  // Alive, but with a stalled disk or unreachable for its peers.
  bool is_suspect = false;
  Duration silence{};
};

struct ListNodesReply {
  std::vector<NodeStatus> nodes;
};

// Lists the nodes that have registered with this controller.
struct ListNodesRequest {
  static constexpr rpc::MessageSpec kSpec{"controller.list_nodes", rpc::Access::administrator};
  using Reply = ListNodesReply;
};

// The part of a ClusterView that clients need.
struct ClientView {
  ViewId id;
  GenerationId generation = 0;
  VersionLimits limits;
  std::vector<Address> coordinators;
  std::vector<rpc::Endpoint> read_version_proxies;
  std::vector<rpc::Endpoint> commit_proxies;  // In the order of their proxy indexes.
  std::optional<rpc::Endpoint> distributor;
};

// Streams the current view, if one is published, and each change. The stream is not monitored: a
// client that suspects its view to be stale asks the coordinators for the controller again.
struct WatchClientViewRequest {
  static constexpr rpc::MessageSpec kSpec{"controller.watch_client_view", rpc::Access::tenant,
                                          false};
  using Item = ClientView;
};

}  // namespace cirrus
