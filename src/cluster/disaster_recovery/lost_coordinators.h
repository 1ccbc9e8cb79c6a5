#pragma once

// Restarted coordinators cannot vote while a peer's disk is absent, because theirs may be old.
// `cirruskv recover` ends that wait, but only if the present disks are a majority. The absent ones
// then cannot run a second cluster.

#include <optional>
#include <vector>

#include "rpc/transport.h"

namespace cirrus {

struct CoordinatorReplacement {
  Address lost_coordinator;           // One of them.
  std::vector<Address> coordinators;  // The running nodes at the coordinators' addresses.
  CIRRUS_FIELDS((1, lost_coordinator), (2, coordinators));
};

struct FindLostCoordinatorsReply {
  std::optional<CoordinatorReplacement> replacement;
  CIRRUS_FIELDS((1, replacement));
};

// To kCoordinatorService of any node, because an administrator may not read the register.
struct FindLostCoordinatorsRequest {
  static constexpr rpc::MessageSpec kSpec{"coordinator.find_lost_coordinators",
                                          rpc::Access::administrator};
  using Reply = FindLostCoordinatorsReply;

  std::vector<Address> coordinators;
  CIRRUS_FIELDS((1, coordinators));
};

// Returns nothing unless such a wait lasts for several seconds. Requires: a node's credential.
Task<std::optional<CoordinatorReplacement>> find_lost_coordinators(
    rpc::Transport& transport, std::vector<Address> coordinators);

// Runs find_lost_coordinators() on each of `coordinators`, and returns the first replacement.
Task<std::optional<CoordinatorReplacement>> query_lost_coordinators(
    rpc::Transport& transport, std::vector<Address> coordinators);

}  // namespace cirrus
