#include "cluster/register/register_quorum.h"

#include <algorithm>

#include "base/probe.h"
#include "cluster/call_set.h"

namespace cirrus {
namespace {

constexpr Duration kRoundTimeout = 2s;

// How long an inventory waits for a majority after the first value, and a write after a refusal.
constexpr Duration kStragglerTimeout = 200ms;

struct Vote {
  NodeInfo voter;
  BootId boot_id = 0;
};

size_t count_members(const VoterSet& voters, const std::set<NodeInfo>& nodes) {
  return std::ranges::count_if(voters,
                               [&](const NodeInfo& voter) { return nodes.contains(voter); });
}

uint64_t get_epoch(const RegisterState& state) {
  return state.value.has_value() ? state.value->membership.get_epoch() : 0;
}

Error make_no_quorum_error(const QuorumCounter& quorum) {
  return make_error(ErrorCode::timed_out,
                    "no majority of the coordinators voted; missing: {}; if they are lost for "
                    "good, see `cirruskv force-coordinators`",
                    quorum.describe_failures());
}

Task<Result<std::vector<Vote>>> collect_votes(rpc::Transport& transport, VoteRequest request,
                                              RegisterState& known_state) {
  QuorumCounter quorum(request.voter_sets);
  CallSet<NodeInfo, VoteReply> calls(transport.get_runtime(), kRoundTimeout);
  for (const NodeInfo& voter : quorum.get_voters()) {
    request.voter = voter.id;
    calls.add(voter, transport.call({voter.address, kCoordinatorService}, request));
  }

  const bool is_claim = !request.value.has_value();
  bool is_superseded = false;
  std::vector<Vote> votes;
  while (!quorum.is_reached() && !quorum.is_unreachable()) {
    const auto completion = co_await calls.read_next();
    const auto& [voter, reply] = *completion;
    if (!reply.is_ok()) {
      quorum.record_failure(voter, reply.get_error().to_string());
      continue;
    }
    const uint64_t epoch = get_epoch(known_state);
    known_state.merge(reply->state);
    if (is_claim && known_state.value.has_value() &&
        (known_state.value->get_voter_sets() != request.voter_sets ||
         get_epoch(known_state) != epoch)) {
      CIRRUS_PROBE("a claim reads another membership");
      co_return make_error(ErrorCode::ballot_superseded, "the coordinators have changed");
    }
    if (reply->is_granted) {
      CIRRUS_ASSERT(reply->state.promise.number >= request.ballot.number,
                    "{} grants ballot {} without promising it", voter.address.to_string(),
                    request.ballot.number);
      quorum.record_success(voter);
      votes.push_back({voter, reply->boot_id});
      continue;
    }
    is_superseded = true;
    quorum.record_failure(voter, "promised a higher ballot");
    // A claimant can simply pick a higher ballot. A writer may still get a majority.
    if (is_claim) break;
    calls.shorten_timeout(kStragglerTimeout);
  }
  if (quorum.is_reached()) co_return votes;
  if (!is_superseded) co_return make_no_quorum_error(quorum);
  co_return make_error(ErrorCode::ballot_superseded, "ballot {} is superseded by ballot {}",
                       request.ballot.number, known_state.promise.number);
}

// A voter that restarts adopts its peers' state. That recovers a lost vote only if the rest of
// the quorum voted before the restart, which this round establishes.
Task<Status> confirm_votes(rpc::Transport& transport, std::vector<VoterSet> voter_sets,
                           std::vector<Vote> votes) {
  QuorumCounter quorum(std::move(voter_sets));
  CallSet<NodeInfo, rpc::Empty> calls(transport.get_runtime(), kRoundTimeout);
  for (const auto& [voter, boot_id] : votes) {
    calls.add(voter,
              transport.call({voter.address, kCoordinatorService}, ConfirmBootRequest{boot_id}));
  }
  while (!quorum.is_reached()) {
    const auto completion = co_await calls.read_next();
    if (!completion.has_value()) {
      CIRRUS_PROBE("a voter is lost between its vote and the confirmation");
      co_return make_no_quorum_error(quorum);
    }
    if (completion->result.is_ok()) {
      quorum.record_success(completion->key);
    } else {
      quorum.record_failure(completion->key, completion->result.get_error().to_string());
    }
  }
  co_return Status();
}

}  // namespace

VoterSet QuorumCounter::get_voters() const {
  VoterSet distinct_voters;
  for (const VoterSet& voters : voter_sets_) {
    for (const NodeInfo& voter : voters) {
      if (std::ranges::count(distinct_voters, voter) == 0) distinct_voters.push_back(voter);
    }
  }
  return distinct_voters;
}

void QuorumCounter::record_failure(const NodeInfo& voter, const std::string& cause) {
  failure_description_ +=
      fmt::format("{}{} ({})", failures_.empty() ? "" : ", ", voter.address.to_string(), cause);
  failures_.insert(voter);
}

bool QuorumCounter::is_reached() const {
  return std::ranges::all_of(voter_sets_, [this](const VoterSet& voters) {
    return count_members(voters, successes_) >= get_majority_size(voters.size());
  });
}

bool QuorumCounter::is_unreachable() const {
  return std::ranges::any_of(voter_sets_, [this](const VoterSet& voters) {
    return voters.size() - count_members(voters, failures_) < get_majority_size(voters.size());
  });
}

Task<Status> run_vote(rpc::Transport& transport, VoteRequest request, RegisterState& known_state) {
  CIRRUS_ASSERT(!request.voter_sets.empty(), "a vote without voters would always succeed");
  Result<std::vector<Vote>> votes = co_await collect_votes(transport, request, known_state);
  CIRRUS_CO_RETURN_IF_ERROR(votes);
  co_return co_await confirm_votes(transport, request.voter_sets, *std::move(votes));
}

Task<RegisterInventory> collect_register_inventory(rpc::Transport& transport,
                                                   std::vector<Address> addresses,
                                                   InventoryExtent extent) {
  CallSet<Address, ReadRegisterReply> calls(transport.get_runtime(), kRoundTimeout);
  for (const Address& address : addresses) {
    calls.add(address, transport.call({address, kCoordinatorService}, ReadRegisterRequest{}));
  }
  RegisterInventory inventory;
  size_t value_count = 0;
  while (auto completion = co_await calls.read_next()) {
    auto& [address, reply] = *completion;
    if (!reply.is_ok()) {
      inventory.errors.push_back(make_error(reply.get_error().code, "coordinator {}: {}",
                                            address.to_string(), reply.get_error().message));
      continue;
    }
    const bool has_value = reply->state.value.has_value();
    inventory.newest_state.merge(reply->state);
    inventory.replies.push_back(*std::move(reply));
    if (has_value && extent == InventoryExtent::majority) {
      if (++value_count >= get_majority_size(addresses.size())) break;
      calls.shorten_timeout(kStragglerTimeout);
    }
  }
  co_return inventory;
}

Result<VoterSet> identify_nodes(const RegisterInventory& inventory) {
  if (!inventory.errors.empty()) return inventory.errors.front();
  if (inventory.replies.empty()) {
    return make_error(ErrorCode::invalid_argument, "the list of coordinators is empty");
  }
  VoterSet nodes;
  for (const ReadRegisterReply& reply : inventory.replies) {
    if (contains_node(nodes, reply.node.id)) {
      return make_error(ErrorCode::invalid_argument, "node {} is listed under two addresses",
                        reply.node.address.to_string());
    }
    nodes.push_back(reply.node);
  }
  std::ranges::sort(nodes, {}, &NodeInfo::address);
  return nodes;
}

Ballot choose_ballot(rpc::Transport& transport, uint64_t number) {
  return {number, draw_identifier(transport.get_runtime().get_random())};
}

}  // namespace cirrus
