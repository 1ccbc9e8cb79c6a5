#pragma once

#include <compare>
#include <cstdint>
#include <string>

#include "base/random.h"
#include "rpc/message.h"

namespace cirrus {

// Orders all commits. Versions advance by about kVersionsPerSecond, and jump at each recovery.
using Version = int64_t;
inline constexpr Version kVersionsPerSecond = 1'000'000;

// The register ballot under which a generation was recruited. Later generations have higher ids.
using GenerationId = uint64_t;

// The random identity of a data directory. A formatted disk is a new node.
using NodeId = uint64_t;

// Random for each start of a process.
using BootId = uint64_t;

// A tenant's 8-byte key prefix, as a big-endian integer.
using TenantId = uint64_t;

// Counts the deltas applied to the cluster metadata.
using MetadataVersion = int64_t;

// A sequence of entries in the logs. A team's id is also the id of its stream.
using StreamId = uint32_t;
using TeamId = StreamId;
inline constexpr TeamId kNoTeam = 0;
inline constexpr StreamId kMetadataDeltaStream = 1;
inline constexpr StreamId kMetadataSnapshotStream = 2;
inline constexpr TeamId kFirstTeamId = 3;

// The metadata streams share a log group, so that they end together if its disks are old.
inline size_t get_log_group_index(StreamId stream, size_t group_count) {
  return (stream == kMetadataSnapshotStream ? kMetadataDeltaStream : stream) % group_count;
}

// Draws a NodeId, BootId or ServiceId that differs from every well-known service id.
inline uint64_t draw_identifier(Random& random) { return random.draw_bits() | uint64_t{1} << 63; }

// The name of each role is that of its directory in src/roles/.
enum class RoleKind : uint8_t {
  coordinator,
  controller,
  sequencer,
  read_version_proxy,
  commit_proxy,
  resolver,
  log,
  storage,
  distributor,
  rate_limiter,
  backup,
  tenant_copy,
};

inline std::string_view get_role_name(RoleKind kind) {
  switch (kind) {
    case RoleKind::coordinator:
      return "coordinator";
    case RoleKind::controller:
      return "controller";
    case RoleKind::sequencer:
      return "sequencer";
    case RoleKind::read_version_proxy:
      return "read_version_proxy";
    case RoleKind::commit_proxy:
      return "commit_proxy";
    case RoleKind::resolver:
      return "resolver";
    case RoleKind::log:
      return "log";
    case RoleKind::storage:
      return "storage";
    case RoleKind::distributor:
      return "distributor";
    case RoleKind::rate_limiter:
      return "rate_limiter";
    case RoleKind::backup:
      return "backup";
    case RoleKind::tenant_copy:
      return "tenant_copy";
  }
  return "unknown";
}

// The kinds of work that a node accepts (`cirruskv server --roles`). Any node can be a
// coordinator. Stateless covers the controller and every role without a disk.
struct NodeCapabilities {
  bool stateless = true;
  bool log = true;
  bool storage = true;
  CIRRUS_FIELDS((1, stateless), (2, log), (3, storage));

  friend auto operator<=>(const NodeCapabilities&, const NodeCapabilities&) = default;
};

struct NodeInfo {
  NodeId id = 0;
  Address address;
  std::string zone;
  std::string availability_zone;  // The failure domain above `zone`; empty if the node has none.
  CIRRUS_STORED_FIELDS((1, id), (2, address), (3, zone), (4, availability_zone));

  // The storage service has the node's id, so a wiped node at an old address is another service.
  rpc::Endpoint get_storage_endpoint() const { return {address, id}; }

  friend auto operator<=>(const NodeInfo&, const NodeInfo&) = default;
};

// One recruited instance of a role.
struct RoleInstance {
  NodeInfo node;
  rpc::ServiceId service = 0;
  CIRRUS_STORED_FIELDS((1, node), (2, service));

  rpc::Endpoint get_endpoint() const { return {node.address, service}; }

  friend auto operator<=>(const RoleInstance&, const RoleInstance&) = default;
};

}  // namespace cirrus
