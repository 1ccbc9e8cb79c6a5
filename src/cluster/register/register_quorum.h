#pragma once

// The round trips from which the operations on the register are built.

#include <set>
#include <string>
#include <vector>

#include "protocol/coordinator_messages.h"
#include "rpc/transport.h"

namespace cirrus {

// Counts answers against one or more voter sets. A node that has moved is another voter at each
// address, because its original may still vote at the old one.
class QuorumCounter {
 public:
  explicit QuorumCounter(std::vector<VoterSet> voter_sets) : voter_sets_(std::move(voter_sets)) {}

  // Each voter once.
  VoterSet get_voters() const;

  void record_success(const NodeInfo& voter) { successes_.insert(voter); }
  void record_failure(const NodeInfo& voter, const std::string& cause);

  bool is_reached() const;
  bool is_unreachable() const;

  // Names each voter that failed, with its cause.
  const std::string& describe_failures() const { return failure_description_; }

 private:
  std::vector<VoterSet> voter_sets_;
  std::set<NodeInfo> successes_;
  std::set<NodeInfo> failures_;
  std::string failure_description_;
};

// Sends the claim or write `request` to its voter sets, and succeeds once a majority of each has
// voted for it and confirmed its boot id. Merges every reply into `known_state`. Fails with
// ballot_superseded if a voter refuses the ballot or, in a claim, holds a newer value with other
// voter sets; otherwise with timed_out.
Task<Status> run_vote(rpc::Transport& transport, VoteRequest request, RegisterState& known_state);

struct RegisterSurvey {
  std::vector<ReadRegisterReply> replies;
  RegisterState newest_state;
  std::vector<Error> errors;  // One for each address without a reply.
};

enum class SurveyExtent : uint8_t {
  majority,  // Ends once a majority of the addresses has returned values without a contradiction.
  all,
};

// Reads the state at each address, without a vote.
Task<RegisterSurvey> survey_register(rpc::Transport& transport, std::vector<Address> addresses,
                                     SurveyExtent extent);

// Whether `state` holds an earlier epoch than `value`, of a history that has forked from it. Epochs
// repeat after a restore, so such a node may be current, and supports `value` in no quorum.
bool contradicts_epoch(const RegisterState& state, const RegisterValue& value);

// Whether a node with `state` contradicts the epoch of `value`, or `value` would replace a
// published history of the same epoch from which it has forked. Within one history, each higher
// stamp extends every published value, so only a restore from snapshots causes the latter.
bool contradicts_value(const RegisterState& state, const History& published_history,
                       const RegisterValue& value);

bool is_value_contradicted(const RegisterValue& value,
                           const std::vector<ReadRegisterReply>& replies);

// Whether so many of the coordinators of `value` have caught up and contradict it that the others
// are no majority.
bool is_value_abandoned(const RegisterValue& value, const std::vector<ReadRegisterReply>& replies);

// Whether both the value and the view of a node have a branch that conflicts with `other`.
bool holds_conflicting_branch(const RegisterState& state, const History& published_history,
                              const History& other);

// Whether `value` has a branch that conflicts with `other`, one of its coordinators holds such a
// branch or does not answer, and so few have left that branch that it may have a majority.
Task<bool> may_branch_be_current(rpc::Transport& transport, RegisterValue value, History other);

// Merges the states of the nodes that have caught up. Returns an empty state unless they include a
// majority of each voter set of the result, because a minority's value may never have been chosen.
RegisterState find_current_state(const std::vector<ReadRegisterReply>& replies);

// Merges the states, except those of an abandoned epoch and those that find_current_state(replies)
// has abandoned, which may have any stamp.
RegisterState merge_replies(const std::vector<ReadRegisterReply>& replies);

// Requires every surveyed node to have answered.
Result<VoterSet> identify_nodes(const RegisterSurvey& survey);

Ballot choose_ballot(rpc::Transport& transport, uint64_t number);

}  // namespace cirrus
