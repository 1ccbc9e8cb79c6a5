#pragma once

#include <map>

#include "protocol/controller_messages.h"
#include "protocol/coordinator_messages.h"
#include "simulator/cluster/message_tap.h"
#include "workloads/violations.h"

namespace cirrus::simulator {

// Checks that a node id means one data directory between two of its moves.
class IdentityInvariants {
 public:
  IdentityInvariants(MessageTap& tap, Violations& violations);

 private:
  void check_registration(const TappedCall<RegisterNodeRequest>& call);
  void check_view(const TappedCall<RegisterNodeRequest>& call);

  Violations& violations_;
  // The host that has registered first, by node id and move count.
  std::map<std::pair<NodeId, uint32_t>, const Process*> hosts_;
  bool has_node_moved_ = false;
};

}  // namespace cirrus::simulator
