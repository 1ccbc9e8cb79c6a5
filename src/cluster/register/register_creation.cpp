// Writes the first value of the register.

#include "cluster/register/register_client.h"
#include "cluster/register/register_quorum.h"

namespace cirrus {
namespace {

constexpr int kMaxCreationAttemptCount = 8;

bool is_same_creation(const ClusterState& existing, const ClusterState& requested) {
  return existing.generations.empty() && existing.coordinators == requested.coordinators &&
         existing.configuration == requested.configuration;
}

Error make_existing_cluster_error(uint64_t instance_id) {
  return make_error(ErrorCode::cluster_already_exists,
                    "the coordinators belong to cluster instance {:x} already", instance_id);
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
    co_return make_existing_cluster_error(known_state.value->state.instance_id);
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
  RegisterInventory inventory =
      co_await collect_register_inventory(transport, coordinators, InventoryExtent::all);
  const std::optional<RegisterValue>& existing = inventory.newest_state.value;
  if (existing.has_value() && !existing->state.generations.empty()) {
    co_return make_existing_cluster_error(existing->state.instance_id);
  }
  for (const ReadRegisterReply& reply : inventory.replies) {
    const bool is_creation_repeated = existing && existing->state.instance_id == reply.instance_id;
    if (reply.instance_id == 0 || is_creation_repeated) continue;
    co_return make_existing_cluster_error(reply.instance_id);
  }
  Result<VoterSet> nodes = identify_nodes(inventory);
  CIRRUS_CO_RETURN_IF_ERROR(nodes);
  for (const ReadRegisterReply& reply : inventory.replies) {
    if (!reply.is_damaged) continue;
    co_return make_error(ErrorCode::data_corrupt,
                         "coordinator {} has a damaged state file and may belong to a cluster",
                         reply.node.address.to_string());
  }

  Random& random = transport.get_runtime().get_random();
  ClusterState state{.instance_id = draw_identifier(random),
                     .coordinators = *std::move(nodes),
                     .limits = limits,
                     .configuration = std::move(configuration)};
  state.history.lineage.begin_incarnation(draw_identifier(random), IncarnationCause::creation);
  Status status;
  for (int attempt = 0; attempt < kMaxCreationAttemptCount; ++attempt) {
    status = co_await write_first_value(transport, state, inventory.newest_state);
    if (!status.has_error(ErrorCode::ballot_superseded)) break;
  }
  co_return status;
}

}  // namespace cirrus
