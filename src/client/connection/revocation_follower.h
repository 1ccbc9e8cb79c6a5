#pragma once

#include "client/connection/view_follower.h"
#include "cluster/revocation_counter.h"

namespace cirrus::client {

// Fetches the lists of two `coordinators`, or of as many as answer, so that no server alone vouches
// for its own credential, and all lists if one revokes the source of another. `transport` then
// enforces the result. Does nothing without TLS.
Task<RevocationCounter> fetch_initial_revocations(rpc::Transport& transport,
                                                  std::vector<Address> coordinators);

// Fetches the cluster's revoked credentials after each view and periodically. `transport` then
// refuses servers that present them, and `tls` records them for later processes. `counter` is the
// result of fetch_initial_revocations(), and `cluster_file` names the current coordinators.
Task<> follow_revocations(rpc::Transport& transport, ViewFollower& follower,
                          const ClusterFile& cluster_file, RevocationCounter counter);

}  // namespace cirrus::client
