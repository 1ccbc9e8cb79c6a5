#pragma once

#include <set>
#include <utility>

#include "roles/controller/placement.h"
#include "rpc/transport.h"

namespace cirrus::controller {

// Each pair is a node and a peer that it cannot reach.
using BrokenLinks = std::set<std::pair<NodeId, NodeId>>;

// Either end of a link may be the faulty one. This picks the end with more broken links. On a tie
// it picks the peer, and the other end too if `should_blame_both`.
std::set<NodeId> assign_blame(const BrokenLinks& links, bool should_blame_both);

struct LinkCheck {
  std::set<NodeId> blamed_nodes;  // Empty if every link works.
  // A node with an unanswered ping was transferring much data, which may have delayed the ping.
  bool may_be_overloaded = false;
};

// Makes the nodes of `roles` ping the peers that their roles need, which also opens those
// connections.
Task<LinkCheck> check_links(rpc::Transport& transport, GenerationRoles roles, Duration timeout);

}  // namespace cirrus::controller
