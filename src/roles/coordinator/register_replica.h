#pragma once

#include <deque>
#include <vector>

#include "protocol/coordinator_messages.h"

namespace cirrus::coordinator {

// The decisions of one replica of the register. The caller makes get_state() durable before it
// reports a vote.
class RegisterReplica {
 public:
  // An empty `stored_state` means that the state file is damaged.
  explicit RegisterReplica(std::optional<RegisterState> stored_state)
      : is_damaged_(!stored_state.has_value()),
        state_(std::move(stored_state).value_or(RegisterState{})) {}

  const RegisterState& get_state() const { return state_; }
  bool is_damaged() const { return is_damaged_; }

  // Increases with each change of the state.
  int64_t get_change_count() const { return change_count_; }

  // Whether the replica has adopted the state of its peers in `voters` since the process started.
  // Until then its disk may be older than its own votes, so it must not vote in that set.
  bool has_adopted(const VoterSet& voters) const;

  // The number of undamaged peers that intersects every majority that includes this replica.
  size_t get_required_peer_count(size_t voter_count) const;

  // Requires: `peer_state` merges the states of get_required_peer_count() peers in `voters`.
  void adopt(const VoterSet& voters, const RegisterState& peer_state);

  // Both return whether the vote is granted.
  bool claim(const Ballot& ballot);
  bool write(const Ballot& ballot, const RegisterValue& value);

 private:
  bool is_damaged_;
  RegisterState state_;
  int64_t change_count_ = 0;
  std::deque<std::vector<NodeId>> adopted_sets_;
};

}  // namespace cirrus::coordinator
