#pragma once

#include "protocol/identifiers.h"

namespace cirrus {

// From a commit proxy to a storage node. Succeeds once the node has applied its stream through the
// committed `version`, and fails after about a second.
struct AwaitAppliedRequest {
  static constexpr rpc::MessageSpec kSpec{"storage.await_applied"};
  using Reply = rpc::Empty;

  Version version = 0;
  CIRRUS_FIELDS((1, version));
};

}  // namespace cirrus
