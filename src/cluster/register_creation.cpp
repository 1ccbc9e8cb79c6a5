// The two operations that write the register without a majority of its current coordinators.

#include <algorithm>

#include "cluster/register_client.h"
#include "cluster/register_quorum.h"

namespace cirrus {
namespace {

constexpr int kMaxCreationAttemptCount = 8;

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
  if (!known_state.value.has_value()) {
    co_return make_error(ErrorCode::unavailable,
                         "no running node holds a cluster state; start at least one coordinator");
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
