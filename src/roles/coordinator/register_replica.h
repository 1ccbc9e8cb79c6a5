#pragma once

#include <deque>
#include <vector>

#include "protocol/coordinator_messages.h"

namespace cirrus::coordinator {

// The decisions of one replica of the register. The caller makes get_state() durable before it
// reports a vote.
class RegisterReplica {
 public:
  // An empty `stored_state` means that the state file is damaged. `is_new_node` means that this
  // process has drawn the node's id, so that no earlier process can have voted under it.
  RegisterReplica(NodeId node, std::optional<RegisterState> stored_state, bool is_new_node)
      : node_(node),
        is_damaged_(!stored_state.has_value()),
        was_damaged_(is_damaged_),
        is_caught_up_(is_new_node && !is_damaged_),
        state_(std::move(stored_state).value_or(RegisterState{})) {}

  const RegisterState& get_state() const { return state_; }

  // That of the value; zero if there is none.
  WriteStamp get_stamp() const { return state_.value ? state_.value->stamp : WriteStamp{}; }

  // Whether the state lacks votes of a damaged file. The file itself is repaired by the first
  // adoption, but that may come from an earlier set.
  bool is_damaged() const { return was_damaged_ && !is_caught_up_; }

  // Increases with each change of the state.
  int64_t get_change_count() const { return change_count_; }

  // The disk may be older than the votes of the node's earlier processes. The replica is caught up
  // once its state covers all of them, in whichever set they were cast. It then stays so.
  bool is_caught_up() const { return is_caught_up_; }

  // Whether the state covers the votes that earlier processes have cast in `voters`.
  bool can_vote_in(const VoterSet& voters) const;

  // Whether it can vote in each set that its value names. For a restarted sole coordinator, that
  // does not imply is_caught_up().
  bool can_vote_on_value() const;

  // The number of undamaged peers that intersects every majority of `voters`.
  size_t get_required_peer_count(const VoterSet& voters) const;

  // Requires: `peer_state` merges the states of get_required_peer_count() peers in `voters`. Those
  // have caught up, or else every peer has answered.
  void adopt(const VoterSet& voters, const RegisterState& peer_state);

  // Accepts that the votes of a damaged file are lost. Only an operator may decide that.
  void discard_damaged_state() { is_damaged_ = was_damaged_ = false; }

  // Whether write() would neither vote for `value` nor keep it.
  bool is_superseded(const Ballot& ballot, const RegisterValue& value) const;

  // Both return whether the vote is granted. A value of an earlier epoch is always refused, and one
  // of a later epoch is kept even if its ballot is too low for a vote.
  bool claim(const Ballot& ballot);
  bool write(const Ballot& ballot, const RegisterValue& value);

  // Takes a value that a majority has accepted, whatever this replica has promised since. Returns
  // whether it is newer than the current one. Requires: is_caught_up().
  bool learn(const RegisterValue& value);

 private:
  void merge_state(const RegisterState& state);

  NodeId node_;
  bool is_damaged_;
  bool was_damaged_;
  bool is_caught_up_;
  RegisterState state_;
  int64_t change_count_ = 0;
  std::deque<VoterSet> adopted_sets_;
};

}  // namespace cirrus::coordinator
