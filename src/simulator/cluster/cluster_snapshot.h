#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "protocol/metadata.h"
#include "protocol/node_messages.h"
#include "rpc/transport.h"

namespace cirrus::simulator {

// What the nodes say about themselves at one moment. It needs no controller.
struct ClusterSnapshot {
  std::map<NodeId, NodeReport> reports;  // Of the nodes that answered.
  std::optional<ClusterView> view;       // The newest that any of them has.
  std::optional<Metadata> metadata;      // Present if requested, and if the logs supplied it.

  // The nodes that hold `role`: by the view, or for storage by their membership of a team.
  std::vector<Address> find_role_addresses(RoleKind role) const;

  // Succeeds if the coordinators, the logs and all shards have every replica, and no repair or
  // old generation is pending. Otherwise names the first shortfall.
  Status check_full_replication() const;

  // Removes from `view` the one absent coordinator that keeps their number odd, if no running node
  // is in a zone from which it could be replaced.
  void remove_irreplaceable_coordinator();

  // Succeeds if there are `expected_count` coordinators, or if the reporting nodes span fewer
  // zones than that. Requires: a view.
  Status check_coordinator_count(size_t expected_count) const;
};

Task<ClusterSnapshot> take_snapshot(rpc::Transport& transport, std::vector<Address> nodes,
                                    bool should_read_metadata);

}  // namespace cirrus::simulator
