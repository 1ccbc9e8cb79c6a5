// The two operations that write the register without a majority of its current coordinators.

#include <fmt/format.h>

#include <algorithm>

#include "base/probe.h"
#include "cluster/call_set.h"
#include "cluster/register_client.h"
#include "cluster/register_quorum.h"
#include "protocol/identity_messages.h"

namespace cirrus {
namespace {

constexpr int kMaxCreationAttemptCount = 8;
constexpr Duration kPublishedValueTimeout = 4s;

// A forced change skips the ballots and membership numbers that the lost majority may have used.
constexpr uint64_t kForcedNumberJump = 1'000'000;

// Requires every surveyed node to have answered.
Result<VoterSet> identify_nodes(const RegisterSurvey& survey) {
  if (!survey.errors.empty()) return survey.errors.front();
  if (survey.replies.empty()) {
    return make_error(ErrorCode::invalid_argument, "the list of coordinators is empty");
  }
  VoterSet nodes;
  for (const ReadRegisterReply& reply : survey.replies) {
    if (contains_node(nodes, reply.node.id)) {
      return make_error(ErrorCode::invalid_argument, "node {} is listed under two addresses",
                        reply.node.address.to_string());
    }
    nodes.push_back(reply.node);
  }
  std::ranges::sort(nodes, {}, &NodeInfo::address);
  return nodes;
}

bool is_same_creation(const ClusterState& existing, const ClusterState& requested) {
  return existing.generations.empty() && existing.coordinators == requested.coordinators &&
         existing.configuration == requested.configuration;
}

Error make_existing_cluster_error(const ClusterState& state) {
  return make_error(ErrorCode::cluster_already_exists,
                    "the coordinators belong to cluster instance {:x} already", state.instance_id);
}

Ballot choose_ballot(rpc::Transport& transport, uint64_t number) {
  return {number, draw_identifier(transport.get_runtime().get_random())};
}

// One claim and one write. The claim protects the value of a concurrent creation.
Task<Status> write_first_value(rpc::Transport& transport, const ClusterState& state,
                               RegisterState& known_state) {
  const auto has_other_value = [&] {
    return known_state.value.has_value() && !is_same_creation(known_state.value->state, state);
  };
  if (has_other_value()) {
    // The first controller may have completed this very creation.
    if (known_state.value->state.instance_id == state.instance_id) co_return Status();
    co_return make_existing_cluster_error(known_state.value->state);
  }
  VoteRequest request{.voter_sets = {state.coordinators},
                      .ballot = choose_ballot(transport, known_state.promise.number + 1)};
  const Status claimed = co_await run_vote(transport, request, known_state);
  CIRRUS_CO_RETURN_IF_ERROR(claimed);
  if (has_other_value()) co_return Error{ErrorCode::ballot_superseded, "the value has changed"};

  request.value = known_state.value.value_or(
      RegisterValue{.membership = {state.instance_id, 1, state.coordinators}, .state = state});
  request.value->stamp = {request.ballot.number, 1};
  co_return co_await run_vote(transport, request, known_state);
}

std::vector<Address> list_coordinators_and_logs(const ClusterState& state) {
  std::vector<Address> addresses = state.get_coordinator_addresses();
  for (const Generation& generation : state.generations) {
    for (const LogGroup& group : generation.log_groups) {
      for (const RoleInstance& log : group.replicas) addresses.push_back(log.node.address);
    }
  }
  return addresses;
}

// Asks the nodes at `addresses`, and the nodes that their answers name.
Task<std::vector<RegisterValue>> collect_published_values(rpc::Transport& transport,
                                                          std::vector<Address> addresses) {
  CallSet<Address, ReadPublishedValueReply> calls(transport.get_runtime(), kPublishedValueTimeout);
  HashSet<Address> asked_addresses;
  const auto ask_nodes = [&](const std::vector<Address>& nodes) {
    for (const Address& address : nodes) {
      if (!asked_addresses.insert(address).second) continue;
      calls.add(address, transport.call({address, kNodeService}, ReadPublishedValueRequest{}));
    }
  };
  ask_nodes(addresses);
  std::vector<RegisterValue> values;
  while (auto completion = co_await calls.read_next()) {
    if (!completion->result.is_ok() || !completion->result->value.has_value()) continue;
    values.push_back(*std::move(completion->result->value));
    ask_nodes(list_coordinators_and_logs(values.back().state));
  }
  co_return values;
}

GenerationId get_last_generation(const ClusterState& state) {
  return state.generations.empty() ? 0 : state.generations.back().id;
}

// The stamp alone does not find the newest state, because an earlier forced change may have given
// a stale state the highest one.
void merge_published_values(const std::vector<RegisterValue>& values, RegisterState& known_state) {
  for (const RegisterValue& value : values) known_state.merge({{value.stamp.ballot}, value});
  for (const RegisterValue& value : values) {
    if (get_last_generation(value.state) <= get_last_generation(known_state.value->state)) continue;
    CIRRUS_PROBE("a forced change replaces the stale state of an earlier one");
    known_state.value->state = value.state;
  }
}

Status check_single_instance(const std::vector<ReadRegisterReply>& replies,
                             const std::vector<RegisterValue>& published_values) {
  std::set<uint64_t> instance_ids;
  for (const ReadRegisterReply& reply : replies) {
    if (reply.state.value.has_value()) instance_ids.insert(reply.state.value->state.instance_id);
  }
  for (const RegisterValue& value : published_values) instance_ids.insert(value.state.instance_id);
  if (instance_ids.size() <= 1) return {};
  return make_error(
      ErrorCode::wrong_cluster,
      "the nodes belong to the cluster instances {:x}; stop those of the deleted cluster",
      fmt::join(instance_ids, " and "));
}

}  // namespace

Task<Status> create_cluster(rpc::Transport& transport, std::vector<Address> coordinators,
                            ClusterConfiguration configuration, VersionLimits limits) {
  RegisterSurvey survey = co_await survey_register(transport, coordinators, SurveyExtent::all);
  const std::optional<RegisterValue>& existing = survey.newest_state.value;
  if (existing.has_value() && !existing->state.generations.empty()) {
    co_return make_existing_cluster_error(existing->state);
  }
  Result<VoterSet> nodes = identify_nodes(survey);
  CIRRUS_CO_RETURN_IF_ERROR(nodes);
  for (const ReadRegisterReply& reply : survey.replies) {
    if (!reply.is_damaged) continue;
    co_return make_error(ErrorCode::data_corrupt,
                         "coordinator {} has a damaged state file and may belong to a cluster",
                         reply.node.address.to_string());
  }

  const ClusterState state{.instance_id = draw_identifier(transport.get_runtime().get_random()),
                           .coordinators = *std::move(nodes),
                           .limits = limits,
                           .configuration = std::move(configuration)};
  Status status;
  for (int attempt = 0; attempt < kMaxCreationAttemptCount; ++attempt) {
    status = co_await write_first_value(transport, state, survey.newest_state);
    if (!status.has_error(ErrorCode::ballot_superseded)) break;
  }
  co_return status;
}

Task<Status> force_coordinators(rpc::Transport& transport, std::vector<Address> old_coordinators,
                                std::vector<Address> new_coordinators) {
  const RegisterSurvey old_survey =
      co_await survey_register(transport, std::move(old_coordinators), SurveyExtent::all);
  RegisterSurvey survey =
      co_await survey_register(transport, std::move(new_coordinators), SurveyExtent::all);
  const Result<VoterSet> nodes = identify_nodes(survey);
  CIRRUS_CO_RETURN_IF_ERROR(nodes);
  RegisterState& known_state = survey.newest_state;
  known_state.merge(old_survey.newest_state);
  std::ranges::copy(old_survey.replies, std::back_inserter(survey.replies));

  std::vector<Address> addresses;
  if (known_state.value.has_value())
    addresses = list_coordinators_and_logs(known_state.value->state);
  for (const ReadRegisterReply& reply : survey.replies) addresses.push_back(reply.node.address);
  const std::vector<RegisterValue> published_values =
      co_await collect_published_values(transport, std::move(addresses));
  CIRRUS_CO_RETURN_IF_ERROR(check_single_instance(survey.replies, published_values));
  merge_published_values(published_values, known_state);
  if (!known_state.value.has_value()) {
    co_return make_error(
        ErrorCode::unavailable,
        "no running node holds a cluster state; name a node that has its old disk");
  }

  VoteRequest request{
      .voter_sets = {*nodes},
      .ballot = choose_ballot(transport, known_state.promise.number + kForcedNumberJump),
      .value = known_state.value};
  request.value->stamp = {request.ballot.number, 1};
  request.value->membership.number += kForcedNumberJump;
  request.value->membership.coordinators = *nodes;
  request.value->state.coordinators = *nodes;
  co_return co_await run_vote(transport, request, known_state);
}

}  // namespace cirrus
