#pragma once

// Chooses the value from which `cirruskv force-coordinators` continues.

#include <vector>

#include "protocol/identity_messages.h"

namespace cirrus {

// What one node has accepted as a coordinator, and what it has seen in views.
struct NodeKnowledge {
  ReadRegisterReply accepted;
  std::optional<RegisterValue> published;
};

// Omits the nodes that the incarnation of another node excludes. Fails if one is in `coordinators`.
Result<std::vector<NodeKnowledge>> omit_superseded_nodes(const std::vector<NodeKnowledge>& nodes,
                                                         const VoterSet& coordinators);

// Whether `history` has everything that `nodes` have seen in views.
bool extends_published_values(const History& history, const std::vector<NodeKnowledge>& nodes);

// Returns the newest membership, with the newest state that extends every published value. Fails if
// the operator must first stop the nodes of another instance or history.
Result<RegisterValue> choose_forced_value(const std::vector<NodeKnowledge>& nodes);

}  // namespace cirrus
