#pragma once

// The identity of a data directory. All functions block.

#include <string>
#include <vector>

#include "protocol/identifiers.h"
#include "runtime/file_system.h"

namespace cirrus::node {

struct NodeIdentity {
  std::string cluster_id;
  NodeId node_id = 0;
  uint64_t instance_id = 0;  // 0 until the node joins a cluster.
  GenerationId newest_generation = 0;
  // From all views so far, so that they are refused before the first view after a restart.
  std::vector<uint64_t> revoked_credentials;
  CIRRUS_STORED_FIELDS((1, cluster_id), (2, node_id), (3, instance_id), (4, newest_generation),
                       (5, revoked_credentials));

  friend bool operator==(const NodeIdentity&, const NodeIdentity&) = default;
};

struct LoadedIdentity {
  NodeIdentity identity;
  // Where the data of a lost identity has been moved; empty if there was none.
  std::string quarantine_directory;
  // Whether the load has formatted the directory.
  bool is_new = false;
};

// Reads the identity from either of its two copies, and repairs the other. Without an intact copy,
// the directory becomes the new node `unused_node_id`. Fails with wrong_cluster,
// unsupported_format or, for another program's directory, invalid_argument; it then changes
// nothing.
Result<LoadedIdentity> load_identity(FileSystem& file_system, const std::string& cluster_id,
                                     NodeId unused_node_id);

Status store_identity(FileSystem& file_system, const NodeIdentity& identity);

}  // namespace cirrus::node
