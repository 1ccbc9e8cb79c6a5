#pragma once

#include <map>
#include <set>
#include <span>
#include <utility>

#include "protocol/zone_label.h"
#include "roles/controller/placement/placement.h"
#include "rpc/transport.h"

namespace cirrus::controller {

// The peers that each node with a role must reach.
using NeededLinks = std::map<NodeInfo, std::set<NodeInfo>>;

NeededLinks list_needed_links(const GenerationRoles& roles,
                              std::span<const RoleInstance> read_version_proxies = {});

// Each pair is a node and a peer that it cannot reach.
using BrokenLinks = std::set<std::pair<NodeInfo, NodeInfo>>;

// Either end of a link may be the faulty one. This picks the end whose zone has broken links to
// more zones. On a tie it picks the peer, and the other end too if `should_blame_both`.
std::set<NodeId> assign_blame(const BrokenLinks& links, bool should_blame_both);

struct LinkCheck {
  BrokenLinks broken_links;
  std::set<NodeId> silent_nodes;      // They have not answered the caller.
  std::set<NodeId> reached_nodes;     // They have answered a peer.
  ZoneSet silent_availability_zones;  // Those that have a silent node.
  // Nodes of several zones are silent, so the fault is probably in the caller's own link.
  bool is_caller_suspect = false;
  // Another node has reached a silent one, so the caller is one end of a broken link.
  bool is_caller_cut_off = false;
  std::set<NodeId> blamed_nodes;  // Empty if every link works.
  // An unanswered ping shared its connection with much data, which may have delayed it.
  bool may_be_overloaded = false;
};

// Makes each node ping its peers, which also opens those connections.
Task<LinkCheck> check_links(rpc::Transport& transport, NeededLinks links, Duration timeout,
                            bool is_padded = false);

// Commits continue while all links between `roles` work. A node of those that a peer has reached is
// then not silent, even if the caller's ping has failed. `check` is the result for `links`.
void excuse_reached_nodes(const GenerationRoles& roles, const NeededLinks& links, LinkCheck& check);

}  // namespace cirrus::controller
