#pragma once

// Restarted coordinators cannot vote while a peer's disk is absent, because theirs may be old.
// `cirruskv recover` ends that wait, but only if the present disks are a majority. The absent ones
// then cannot run a second cluster.

#include <optional>
#include <vector>

#include "protocol/cluster_file.h"
#include "rpc/transport.h"

namespace cirrus {

struct CoordinatorReplacement {
  Address lost_coordinator;           // One of them.
  std::vector<Address> coordinators;  // The running nodes at the coordinators' addresses.
};

// Returns nothing unless such a wait lasts for several seconds.
Task<std::optional<CoordinatorReplacement>> find_lost_coordinators(rpc::Transport& transport,
                                                                   ClusterFile cluster_file);

}  // namespace cirrus
