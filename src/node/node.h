#pragma once

#include <string>

#include "cluster/register/controller_discovery.h"
#include "cluster/role.h"
#include "node/role_options.h"
#include "roles/storage/persistence/engine.h"

namespace cirrus {

// Once `is_requested` is set, the node hands its roles over and then sets `is_complete`.
struct NodeShutdown {
  Future<bool> is_requested;
  Future<bool> is_complete;
};

struct NodeOptions {
  ClusterFile cluster_file;
  ControllerDiscovery::ChangeCallback on_cluster_file_change;
  // Blocking, and optional. Returns the current content of the cluster file.
  std::function<Result<ClusterFile>()> reload_cluster_file;
  Address listen_address;
  // The address that peers use; it differs from listen_address when that is a wildcard.
  Address public_address;
  std::string zone;
  // Whether `zone` is only the host name of a machine that may share its hardware with others.
  bool is_zone_guessed = false;
  std::string availability_zone;  // Optional.
  NodeCapabilities capabilities;
  rpc::TransportOptions transport;  // The node fills in the cluster id.
  RoleOptions roles;
  EngineOpener open_engine;
  // Serves the endpoints of Monitoring over HTTP. It is off by default because it has no
  // authentication; set it on a network that only the monitoring system reaches
  // (docs/monitoring.md).
  std::optional<Address> metrics_address;
  // Off, because the endpoint has no authentication. Tenant series are then labelled with ids.
  bool do_metrics_name_tenants = false;
  NodeShutdown shutdown;
};

// Runs one node on the runtime's disk and network until it is cancelled. It returns only when the
// node cannot run: for a disk of another cluster, of a newer format or of a node that runs
// elsewhere, or for an address in use.
Task<Error> run_node(Runtime& runtime, NodeOptions options);

}  // namespace cirrus
