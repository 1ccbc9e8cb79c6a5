#pragma once

// Chooses the value from which `cirruskv force-coordinators` continues.

#include <vector>

#include "protocol/identity_messages.h"

namespace cirrus {

// What one node has accepted as a coordinator, and what it has seen in views.
struct NodeKnowledge {
  ReadRegisterReply accepted;
  ReadPublishedValueReply published;
};

// Returns the newest membership, with the newest state whose logs may still exist. Fails if the
// operator must first stop the nodes of another instance or history.
Result<RegisterValue> choose_forced_value(const std::vector<NodeKnowledge>& nodes);

}  // namespace cirrus
