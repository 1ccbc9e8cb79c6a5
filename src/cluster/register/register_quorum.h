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

struct RegisterInventory {
  std::vector<ReadRegisterReply> replies;
  RegisterState newest_state;
  std::vector<Error> errors;  // One for each address without a reply.
};

enum class InventoryExtent : uint8_t {
  majority,  // Ends once a majority of the addresses has returned values.
  all,
};

// Reads the state at each address, without a vote.
Task<RegisterInventory> collect_register_inventory(rpc::Transport& transport,
                                                   std::vector<Address> addresses,
                                                   InventoryExtent extent);

// Requires every inventoried node to have answered.
Result<VoterSet> identify_nodes(const RegisterInventory& inventory);

Ballot choose_ballot(rpc::Transport& transport, uint64_t number);

}  // namespace cirrus
