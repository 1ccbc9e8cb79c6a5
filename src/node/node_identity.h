#pragma once

#include <array>
// The identity of a data directory. All functions block.

#include <string>
#include <vector>

#include "protocol/coordinator_messages.h"
#include "protocol/fence_messages.h"
#include "runtime/file_system.h"

namespace cirrus::node {

inline constexpr const char* kLogDirectoryName = "logs";
inline constexpr const char* kStorageDirectoryName = "storage";
inline constexpr std::array kRoleDirectoryNames{kLogDirectoryName, kStorageDirectoryName};

struct NodeIdentity {
  std::string cluster_id;
  NodeId node_id = 0;
  uint64_t instance_id = 0;  // 0 until the node joins a cluster.
  GenerationId newest_generation = 0;
  // From all views so far, so that they are refused before the first view after a restart.
  std::vector<uint64_t> revoked_credentials;

  // The only public address at which the directory may run. Disk format 1 has none.
  std::optional<Address> address;
  uint32_t move_count = 0;  // See NodeMove.
  // Where the node ran before its move; set until the register has recorded that move.
  std::optional<Address> previous_address;

  // From the newest view, for `cirruskv force-coordinators`.
  std::optional<RegisterValue> published_value;

  // The zone that was last chosen for the node. Releases before 0.3.0 recorded none.
  std::string zone;
  // From the end of the node's drain until an undo. A controller of 0.2.0 drops that state from the
  // register.
  bool is_retired = false;
  std::optional<NodeFence> fence;                   // Only mark_restored() lifts it.
  std::optional<HistoryEvidence> history_evidence;  // Until the node records a later timeline.
  CIRRUS_STORED_FIELDS((1, cluster_id), (2, node_id), (3, instance_id), (4, newest_generation),
                       (5, revoked_credentials), (6, address), (7, move_count),
                       (8, previous_address), (9, published_value), (10, zone), (15, is_retired),
                       (20, fence), (21, history_evidence));

  friend bool operator==(const NodeIdentity&, const NodeIdentity&) = default;
};

struct LoadedIdentity {
  NodeIdentity identity;
  // Where the data of a lost identity has been moved; empty if there was none.
  std::string quarantine_directory;
  // Whether the directory has become the node `unused_node_id`.
  bool is_new = false;
};

// Reads the identity from either of its two copies, and repairs the other. Without an intact copy,
// the directory becomes the new node `unused_node_id`. Fails with wrong_cluster,
// unsupported_format, duplicate_node for a node of another public `address`, or invalid_argument
// for another program's directory; it then changes nothing. Without a chosen `zone`, it also
// refuses every directory but one that has always run without.
Result<LoadedIdentity> load_identity(FileSystem& file_system, const std::string& cluster_id,
                                     const Address& address, NodeId unused_node_id,
                                     const std::optional<std::string>& zone = "");

// Lets the directory run at `address`, and makes the cluster refuse its earlier copies once it has
// done so. Returns the new identity.
Result<NodeIdentity> move_identity(FileSystem& file_system, const Address& address);

// Fails with invalid_argument if the directory has no intact identity.
Result<NodeIdentity> read_identity(FileSystem& file_system);

// Stores `fence` unless the identity has it already, and returns the new identity.
Result<NodeIdentity> fence_identity(FileSystem& file_system, const NodeFence& fence);

Status store_identity(FileSystem& file_system, const NodeIdentity& identity);

// Whether `directory`, one of kRoleDirectoryNames, has an entry that a role may have created, or
// cannot be listed.
bool may_have_role_data(FileSystem& file_system, const char* directory);

}  // namespace cirrus::node
