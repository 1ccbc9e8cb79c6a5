#pragma once

#include "client/view_follower.h"

namespace cirrus::client {

// Fetches the cluster's revoked credentials after each view and periodically. `transport` then
// refuses servers that present them, and `tls` records them for later processes.
Task<> follow_revocations(rpc::Transport& transport, ViewFollower& follower, rpc::TlsContext& tls);

}  // namespace cirrus::client
