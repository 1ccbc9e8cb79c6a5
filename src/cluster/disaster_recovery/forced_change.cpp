// The steps of `cirruskv force-coordinators`.

#include <algorithm>

#include "cluster/call_set.h"
#include "cluster/disaster_recovery/forced_value.h"
#include "cluster/register/register_client.h"
#include "cluster/register/register_quorum.h"

namespace cirrus {
namespace {

constexpr int kMaxAttemptCount = 8;
constexpr Duration kAnswerTimeout = 4s;
constexpr Duration kNodeStartTimeout = 10s;
constexpr Duration kNodeStartPollInterval = 100ms;
constexpr size_t kMaxSupersededCoordinatorCount = 32;

// Asks the nodes at `addresses`, and the nodes that their answers name.
Task<std::vector<NodeKnowledge>> collect_node_inventory(rpc::Transport& transport,
                                                        std::vector<Address> addresses) {
  std::vector<NodeKnowledge> nodes;
  HashSet<Address> asked_addresses;
  const auto add_addresses = [&](const std::optional<RegisterValue>& value) {
    if (!value.has_value()) return;
    std::ranges::copy(list_coordinators_and_logs(value->state), std::back_inserter(addresses));
    std::ranges::copy(get_addresses(value->membership.coordinators), std::back_inserter(addresses));
  };
  while (true) {
    std::vector<Address> new_addresses;
    for (const Address& address : std::exchange(addresses, {})) {
      if (asked_addresses.insert(address).second) new_addresses.push_back(address);
    }
    if (new_addresses.empty()) co_return nodes;
    const RegisterInventory inventory =
        co_await collect_register_inventory(transport, new_addresses, InventoryExtent::all);
    CallSet<ReadRegisterReply, ReadPublishedValueReply> calls(transport.get_runtime(),
                                                              kAnswerTimeout);
    for (const ReadRegisterReply& reply : inventory.replies) {
      calls.add(reply,
                transport.call({reply.node.address, kNodeService}, ReadPublishedValueRequest{}));
    }
    while (auto completion = co_await calls.read_next()) {
      NodeKnowledge& node = nodes.emplace_back(std::move(completion->key));
      if (Result<ReadPublishedValueReply>& reply = completion->result; reply.is_ok()) {
        node.published = std::move(reply->value);
        if (reply->has_opened_logs) node.logs = std::move(reply->logs);
      }
      add_addresses(node.accepted.state.value);
      add_addresses(node.published);
    }
  }
}

// Sends `request` to every node, member or not, and merges each reply into the node's entry. Only a
// higher promise or process_behind is an error, because a node that fails now is like one that was
// absent.
Task<Status> broadcast_vote(rpc::Transport& transport, VoteRequest request,
                            std::vector<NodeKnowledge>& nodes) {
  CallSet<NodeKnowledge*, VoteReply> calls(transport.get_runtime(), kAnswerTimeout);
  for (NodeKnowledge& node : nodes) {
    request.voter = node.accepted.node.id;
    calls.add(&node, transport.call({node.accepted.node.address, kCoordinatorService}, request));
  }
  Status status;
  while (const auto completion = co_await calls.read_next()) {
    const auto& [node, reply] = *completion;
    if (reply.has_error(ErrorCode::process_behind)) co_return reply.get_error();
    if (!reply.is_ok()) continue;
    node->accepted.state.merge(reply->state);
    if (reply->state.promise.number <= request.ballot.number) continue;
    status = make_error(ErrorCode::ballot_superseded, "node {} has promised ballot {}",
                        node->accepted.node.address.to_string(), reply->state.promise.number);
  }
  co_return status;
}

Ballot choose_forced_ballot(rpc::Transport& transport, const std::vector<NodeKnowledge>& nodes) {
  uint64_t number = 0;
  for (const auto& [accepted, published, logs] : nodes) {
    number = std::max(number, accepted.state.promise.number);
    if (published.has_value()) number = std::max(number, published->stamp.ballot);
  }
  return choose_ballot(transport, number + kForcedBallotJump);
}

uint64_t find_last_epoch(const std::vector<NodeKnowledge>& nodes) {
  uint64_t epoch = 0;
  for (const auto& [accepted, published, logs] : nodes) {
    if (accepted.state.value) epoch = std::max(epoch, accepted.state.value->membership.get_epoch());
    if (published) epoch = std::max(epoch, published->membership.get_epoch());
  }
  return epoch;
}

void replace_membership(RegisterValue& value, const VoterSet& coordinators, uint64_t epoch) {
  VoterSet& superseded = value.superseded_coordinators;
  for (const NodeInfo& node : QuorumCounter(value.get_voter_sets()).get_voters()) {
    std::erase(superseded, node);
    if (!contains_node(coordinators, node.id)) superseded.push_back(node);
  }
  while (superseded.size() > kMaxSupersededCoordinatorCount) superseded.erase(superseded.begin());
  value.membership.number = epoch * kMembershipsPerEpoch;
  value.membership.coordinators = coordinators;
  value.state.replace_coordinators(coordinators);
}

// The operator accepts the loss of the logs whose nodes are not among `nodes`, and of no other.
void abandon_absent_logs(Generation& generation, const std::vector<NodeKnowledge>& nodes) {
  for (LogGroup& group : generation.log_groups) {
    group.abandoned_replicas.clear();
    for (const RoleInstance& log : group.replicas) {
      const auto has_log = [&](const NodeKnowledge& node) {
        return node.accepted.node.id == log.node.id;
      };
      if (std::ranges::none_of(nodes, has_log)) group.abandoned_replicas.push_back(log.service);
    }
  }
}

void begin_incarnation(rpc::Transport& transport, ClusterState& state,
                       const std::vector<NodeKnowledge>& nodes) {
  if (!state.generations.empty()) abandon_absent_logs(state.generations.back(), nodes);
  state.history.lineage.begin_incarnation(draw_identifier(transport.get_runtime().get_random()),
                                          IncarnationCause::forced_coordinators);
  state.conflicting_coordinators.clear();
}

// The claim fences the nodes before their values are read, and the write fails if any of them has
// voted again in between.
Task<Status> begin_epoch(rpc::Transport& transport, std::vector<NodeKnowledge> nodes,
                         VoterSet coordinators) {
  VoteRequest request{.ballot = choose_forced_ballot(transport, nodes)};
  // The failed ordinary change has used the first ballots after the jump.
  request.ballot.number += kForcedBallotJump;
  Status status = co_await broadcast_vote(transport, request, nodes);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  Result<RegisterValue> value = choose_forced_value(nodes);
  CIRRUS_CO_RETURN_IF_ERROR(value);
  value->stamp = {request.ballot.number, 1};
  replace_membership(*value, coordinators, find_last_epoch(nodes) + 1);
  begin_incarnation(transport, value->state, nodes);
  request.value = *std::move(value);
  request.is_forced = true;
  status = co_await broadcast_vote(transport, request, nodes);
  CIRRUS_CO_RETURN_IF_ERROR(status);

  // Shows that the new coordinators can vote.
  request.voter_sets = {coordinators};
  RegisterState known_state;
  co_return co_await run_vote(transport, request, known_state);
}

// An operator may wipe a retired node at any time.
Status check_retired_nodes(const ClusterState& state, const VoterSet& coordinators) {
  for (const NodeInfo& node : coordinators) {
    if (!state.configuration.is_retired(node.id)) continue;
    return make_error(ErrorCode::invalid_argument,
                      "node {} is retired, because its drain has finished; name other nodes, or "
                      "start it with an empty data directory",
                      node.address.to_string());
  }
  return {};
}

Task<Status> change_coordinators(rpc::Transport& transport, std::vector<Address> addresses,
                                 VoterSet coordinators) {
  const std::vector<NodeKnowledge> answers =
      co_await collect_node_inventory(transport, std::move(addresses));
  const Result<std::vector<NodeKnowledge>> nodes = omit_superseded_nodes(answers, coordinators);
  CIRRUS_CO_RETURN_IF_ERROR(nodes);
  const Result<RegisterValue> value = choose_forced_value(*nodes);
  CIRRUS_CO_RETURN_IF_ERROR(value);
  CIRRUS_CO_RETURN_IF_ERROR(check_retired_nodes(value->state, coordinators));

  RegisterClient client(transport, {}, {choose_forced_ballot(transport, *nodes), *value});
  Result<ClusterState> state = co_await client.claim();
  if (state.has_error(ErrorCode::ballot_superseded)) co_return state.get_error();
  if (!state.is_ok() || !extends_published_values(state->history, *nodes) ||
      is_later_than_snapshots(*state, *nodes)) {
    co_return co_await begin_epoch(transport, *nodes, coordinators);
  }
  state->replace_coordinators(std::move(coordinators));
  begin_incarnation(transport, *state, *nodes);
  co_return co_await client.write(*std::move(state));
}

// Waits for nodes that the operator has only just started, which answer once their disk is open.
Task<Result<VoterSet>> identify_started_nodes(rpc::Transport& transport,
                                              std::vector<Address> addresses) {
  const Runtime& runtime = transport.get_runtime();
  const Instant deadline = runtime.get_time() + kNodeStartTimeout;
  while (true) {
    const RegisterInventory inventory =
        co_await collect_register_inventory(transport, addresses, InventoryExtent::all);
    const auto may_be_starting = [](const Error& error) {
      return error.code == ErrorCode::request_not_sent || error.code == ErrorCode::unknown_service;
    };
    if (std::ranges::none_of(inventory.errors, may_be_starting) || runtime.get_time() >= deadline) {
      co_return identify_nodes(inventory);
    }
    co_await sleep_for(kNodeStartPollInterval);
  }
}

}  // namespace

Task<Status> force_coordinators(rpc::Transport& transport, std::vector<Address> old_coordinators,
                                std::vector<Address> new_coordinators) {
  const Result<VoterSet> coordinators =
      co_await identify_started_nodes(transport, std::move(new_coordinators));
  CIRRUS_CO_RETURN_IF_ERROR(coordinators);
  std::vector<Address> addresses = std::move(old_coordinators);
  std::ranges::copy(get_addresses(*coordinators), std::back_inserter(addresses));
  Status status;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    status = co_await change_coordinators(transport, addresses, *coordinators);
    if (!status.has_error(ErrorCode::ballot_superseded)) break;
  }
  co_return status;
}

}  // namespace cirrus
