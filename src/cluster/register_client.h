#pragma once

#include <memory>

#include "protocol/cluster_state.h"
#include "rpc/transport.h"

namespace cirrus {

// Reads and writes the coordinators' quorum register. One operation may run at a time, and each
// has its own deadline.
class RegisterClient {
 public:
  RegisterClient(rpc::Transport& transport, std::vector<Address> coordinators);
  ~RegisterClient();

  // Claims the register with a ballot above all earlier ones, so that no earlier claimant can
  // write again, and returns its value. The value may come from a write that reached no quorum:
  // build on it, but do not publish it. An error's message names the missing coordinators.
  Task<Result<ClusterState>> claim();

  // Writes under the last claim. If `state.coordinators` differs from the current value's, this
  // changes the membership. Fails with ballot_superseded, or with an unknown outcome; after any
  // failure, claim again.
  Task<Status> write(ClusterState state);

  // The ballot of the last successful claim. No other claim succeeds with the same ballot.
  uint64_t get_ballot() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

// Writes the first value of the register. Every coordinator must be running and must not belong
// to a cluster yet; repeating an interrupted creation completes it. Fails with
// cluster_already_exists.
Task<Status> create_cluster(rpc::Transport& transport, std::vector<Address> coordinators,
                            ClusterConfiguration configuration, VersionLimits limits);

}  // namespace cirrus
