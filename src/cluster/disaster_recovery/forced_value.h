#pragma once

// Chooses the value from which `cirruskv force-coordinators` continues.

#include <vector>

#include "protocol/identity_messages.h"

namespace cirrus {

// What one node has accepted as a coordinator, and what it has seen in views.
struct NodeKnowledge {
  ReadRegisterReply accepted;
  std::optional<RegisterValue> published;
  // The logs on its disk. Empty if it has not answered, or has yet to open them.
  std::optional<std::vector<rpc::ServiceId>> logs;
};

// Omits the nodes that the incarnation of another node excludes. Fails if one is in `coordinators`.
Result<std::vector<NodeKnowledge>> omit_superseded_nodes(const std::vector<NodeKnowledge>& nodes,
                                                         const VoterSet& coordinators);

// Whether `history` has everything that `nodes` have seen in views.
bool extends_published_values(const History& history, const std::vector<NodeKnowledge>& nodes);

// Whether `state` has the mark of a pending restore, and none of `nodes` can hold a log of its last
// generation. Such a state is later than the restored snapshots.
bool is_later_than_snapshots(const ClusterState& state, const std::vector<NodeKnowledge>& nodes);

// Returns the newest membership, with the newest state that extends every published value and, if
// possible, is not later than the snapshots. Fails if the operator must first stop the nodes of
// another instance or history.
Result<RegisterValue> choose_forced_value(const std::vector<NodeKnowledge>& nodes);

}  // namespace cirrus
