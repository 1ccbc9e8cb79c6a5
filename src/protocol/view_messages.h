#pragma once

// Every node passes views on: to clients, and to nodes that cannot reach the controller.

#include <optional>
#include <vector>

#include "protocol/node_messages.h"

namespace cirrus {

// The part of a ClusterView that clients need.
struct ClientView {
  ViewId id;
  GenerationId generation = 0;
  VersionLimits limits;
  std::vector<Address> coordinators;
  std::vector<rpc::Endpoint> read_version_proxies;
  std::vector<rpc::Endpoint> commit_proxies;  // In the order of their proxy indexes.
  std::optional<rpc::Endpoint> distributor;
  uint64_t instance_id = 0;
  // A client that has seen a version strictly within one of these has seen an abandoned history.
  std::vector<VersionJump> skipped_versions;
  Lineage lineage;
  std::vector<Address> former_coordinators;
  Version forced_version = 0;  // The start version of the last forced recovery.
  CIRRUS_FIELDS((1, id), (2, generation), (3, limits), (4, coordinators), (5, read_version_proxies),
                (6, commit_proxies), (7, distributor), (8, instance_id), (12, skipped_versions),
                (13, lineage), (30, forced_version), (71, former_coordinators));
};

// Streams the node's view once the node is in contact with a controller, and then each change.
// Fails with unavailable if the node has no view. The stream is not monitored.
struct WatchClientViewRequest {
  static constexpr rpc::MessageSpec kSpec{"client_view.watch", rpc::Access::tenant, false};
  using Item = ClientView;
};

struct RelayReceipt {
  uint64_t next_token = 0;
  ViewId published_view_id;  // Zero until the controller's first view.
  // The register's last generation, while its recovery is past the fence.
  GenerationId recoverable_generation = 0;
  CIRRUS_FIELDS((1, next_token), (2, published_view_id), (3, recoverable_generation));
};

// From a relaying peer to kControllerService. Reports can overtake each other on different routes,
// so the controller applies one only if its `token` proves that it is newer than the previous one.
struct RelayedHeartbeatRequest {
  static constexpr rpc::MessageSpec kSpec{"controller.relayed_heartbeat"};
  using Reply = RelayReceipt;

  NodeReport report;
  uint64_t token = 0;
  CIRRUS_FIELDS((1, report), (2, token));
};

struct RelayReply {
  std::optional<RelayReceipt> receipt;  // Absent if the peer cannot reach the controller either.
  std::optional<ClusterView> view;      // Present if it is newer than that of the report.
  CIRRUS_FIELDS((1, receipt), (2, view));
};

struct RelayRequest {
  static constexpr rpc::MessageSpec kSpec{"relay.forward_heartbeat"};
  using Reply = RelayReply;

  RelayedHeartbeatRequest heartbeat;
  CIRRUS_FIELDS((1, heartbeat));
};

}  // namespace cirrus
