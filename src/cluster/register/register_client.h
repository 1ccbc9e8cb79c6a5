#pragma once

#include <optional>
#include <vector>

#include "protocol/coordinator_messages.h"
#include "rpc/transport.h"

namespace cirrus {

// Reads and writes the coordinators' quorum register. One operation may run at a time, and each
// has its own deadline.
class RegisterClient {
 public:
  // Claims exceed the promise of `known_state`, and yield its value unless a voter has a newer one.
  RegisterClient(rpc::Transport& transport, std::vector<Address> coordinators,
                 RegisterState known_state = {})
      : transport_(transport),
        contacts_(std::move(coordinators)),
        known_state_(std::move(known_state)) {}

  // Claims the register with a ballot above all earlier ones, so that no earlier claimant can
  // write again, and returns its value. The value may come from a write that reached no quorum:
  // build on it, but do not publish it. An error's message names the missing coordinators.
  Task<Result<ClusterState>> claim();

  // Writes under the last claim. If `state.coordinators` differs from the current value's, this
  // changes the membership. Fails with ballot_superseded, or with an unknown outcome; after any
  // failure, claim again.
  Task<Status> write(ClusterState state);

  // The ballot of the last successful claim. No other claim succeeds with the same ballot.
  uint64_t get_ballot() const { return ballot_.number; }

  // Requires: the last claim or write has succeeded.
  const RegisterValue& get_value() const {
    CIRRUS_ASSERT(current_value_.has_value());
    return *current_value_;
  }

 private:
  Task<Status> find_newest_value();
  Task<Status> claim_newest_value();
  Task<Status> prepare_coordinators(VoterSet coordinators);
  Task<Status> write_value(RegisterValue value);
  Task<Status> finish_membership_change();

  rpc::Transport& transport_;
  std::vector<Address> contacts_;
  // The highest promise and the newest value that any coordinator has reported.
  RegisterState known_state_;
  Ballot ballot_;
  // The value that the next write replaces; empty unless this client holds a claim.
  std::optional<RegisterValue> current_value_;
};

// Writes the first value of the register. Every coordinator must be running and must not belong
// to a cluster yet; repeating an interrupted creation completes it. Fails with
// cluster_already_exists.
Task<Status> create_cluster(rpc::Transport& transport, std::vector<Address> coordinators,
                            ClusterConfiguration configuration, VersionLimits limits);

// Makes the running nodes at `new_coordinators` the coordinators, with the newest state that any
// reachable node has accepted or seen in a view. If a majority of the current coordinators can
// vote, this is an ordinary change. Otherwise it begins an epoch, and the state may be stale.
Task<Status> force_coordinators(rpc::Transport& transport, std::vector<Address> old_coordinators,
                                std::vector<Address> new_coordinators);

}  // namespace cirrus
