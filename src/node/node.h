#pragma once

#include <string>

#include "cluster/register/controller_discovery.h"
#include "node/session_options.h"
#include "roles/commit_proxy/commit_proxy.h"
#include "roles/controller/controller.h"
#include "roles/coordinator/coordinator.h"
#include "roles/distributor/distributor.h"
#include "roles/log/log.h"
#include "roles/rate_limiter/rate_limiter.h"
#include "roles/read_version_proxy/read_version_proxy.h"
#include "roles/resolver/resolver.h"
#include "roles/sequencer/sequencer.h"
#include "roles/storage/storage.h"

namespace cirrus {

struct RoleOptions {
  SessionOptions session;
  CoordinatorOptions coordinator;
  ControllerOptions controller;
  SequencerOptions sequencer;
  ReadVersionProxyOptions read_version_proxy;
  CommitProxyOptions commit_proxy;
  ResolverOptions resolver;
  LogOptions log;
  StorageOptions storage;
  DistributorOptions distributor;
  RateLimiterOptions rate_limiter;
};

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
  NodeCapabilities capabilities;
  rpc::TransportOptions transport;  // The node fills in the cluster id.
  RoleOptions roles;
  EngineOpener open_engine;
  // Serves /metrics and /health over HTTP. It is off by default because it has no authentication;
  // set it on a network that only the monitoring system reaches (docs/monitoring.md).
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
