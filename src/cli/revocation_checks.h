#pragma once

// The checks of `credential revoke` against the cluster's nodes.

#include <vector>

#include "protocol/controller_messages.h"
#include "rpc/tls/credential.h"

namespace cirrus::cli {

struct RevocationTarget {
  rpc::CredentialId id = 0;
  // Known only for a file; the default is the safe assumption for an id.
  bool may_be_node = true;
};

// A revocation is permanent, so it must not disconnect the cluster's own nodes. A silent node may
// only be paused or partitioned, and its credential_id is 0 if it has not reached this controller.
Status check_unused(const RevocationTarget& target, const std::vector<NodeStatus>& nodes,
                    bool should_ignore_silent_nodes);

}  // namespace cirrus::cli
