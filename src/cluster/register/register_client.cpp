#include "cluster/register/register_client.h"

#include <algorithm>

#include "base/probe.h"
#include "cluster/register/register_quorum.h"

namespace cirrus {
namespace {

// A claim is repeated when it meets a higher ballot or a later membership.
constexpr int kMaxClaimAttemptCount = 8;

void append_missing(std::vector<Address>& addresses, const VoterSet& nodes) {
  for (const NodeInfo& node : nodes) {
    if (std::ranges::count(addresses, node.address) == 0) addresses.push_back(node.address);
  }
}

}  // namespace

Task<Result<ClusterState>> RegisterClient::claim() {
  current_value_.reset();
  Status status = co_await find_newest_value();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  for (int attempt = 0; attempt < kMaxClaimAttemptCount; ++attempt) {
    status = co_await claim_newest_value();
    if (!status.has_error(ErrorCode::ballot_superseded)) break;
  }
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return current_value_->state;
}

Task<Status> RegisterClient::find_newest_value() {
  std::vector<Address> addresses = contacts_;
  if (known_state_.value.has_value()) {
    append_missing(addresses, known_state_.value->state.coordinators);
  }
  const RegisterInventory inventory = co_await collect_register_inventory(
      transport_, std::move(addresses), InventoryExtent::majority);
  known_state_.merge(inventory.newest_state);
  if (known_state_.value.has_value()) co_return Status();
  if (!inventory.errors.empty())
    co_return Error{ErrorCode::unavailable, inventory.errors.front().message};
  co_return make_error(ErrorCode::unavailable, "no coordinator holds a cluster state");
}

// Succeeds when a majority of every voter set of the newest known value has promised the ballot,
// and none of them holds a newer value with other voter sets.
Task<Status> RegisterClient::claim_newest_value() {
  const VoteRequest request{.voter_sets = known_state_.value->get_voter_sets(),
                            .ballot = {known_state_.promise.number + 1,
                                       draw_identifier(transport_.get_runtime().get_random())}};
  const Status status = co_await run_vote(transport_, request, known_state_);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  CIRRUS_ASSERT(request.ballot.number > ballot_.number, "ballot {} is claimed after ballot {}",
                request.ballot.number, ballot_.number);
  ballot_ = request.ballot;
  current_value_ = known_state_.value;
  co_return Status();
}

Task<Status> RegisterClient::write(ClusterState state) {
  if (!current_value_.has_value()) {
    co_return make_error(ErrorCode::ballot_superseded, "a write requires a successful claim");
  }
  CIRRUS_ASSERT(!state.coordinators.empty());
  if (current_value_->is_joint()) {
    CIRRUS_PROBE("a claimant finishes an interrupted change of the coordinators");
    const Status rewritten = co_await write_value(*current_value_);
    CIRRUS_CO_RETURN_IF_ERROR(rewritten);
    const Status finished = co_await finish_membership_change();
    CIRRUS_CO_RETURN_IF_ERROR(finished);
  }
  if (state.coordinators != current_value_->membership.coordinators) {
    const Status prepared = co_await prepare_coordinators(state.coordinators);
    CIRRUS_CO_RETURN_IF_ERROR(prepared);
  }
  RegisterValue value = *current_value_;
  value.state = std::move(state);
  const Status written = co_await write_value(std::move(value));
  if (!written.is_ok() || !current_value_->is_joint()) co_return written;
  co_return co_await finish_membership_change();
}

// Once any node holds the joint value, every claim needs the new set. So that set must first show
// that it can vote, which requires the adoption of its members, by accepting the current value.
Task<Status> RegisterClient::prepare_coordinators(VoterSet coordinators) {
  const VoteRequest request{
      .voter_sets = {coordinators}, .ballot = ballot_, .value = current_value_};
  const Status status = co_await run_vote(transport_, request, known_state_);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  transport_.get_runtime().log(Severity::info, "coordinator_change_prepared", "{} coordinators",
                               coordinators.size());
  co_return Status();
}

// Leaves `current_value_` empty unless the write succeeds, cancellation included.
Task<Status> RegisterClient::write_value(RegisterValue value) {
  const WriteStamp last_stamp = std::exchange(current_value_, std::nullopt)->stamp;
  value.stamp = {ballot_.number, last_stamp.sequence + 1};
  CIRRUS_ASSERT(value.stamp > last_stamp, "ballot {} would replace a value of ballot {}",
                ballot_.number, last_stamp.ballot);
  const VoteRequest request{
      .voter_sets = value.get_voter_sets(), .ballot = ballot_, .value = value};
  const Status status = co_await run_vote(transport_, request, known_state_);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  known_state_.merge({ballot_, value});
  current_value_ = std::move(value);
  co_return Status();
}

// Requires: a majority of both sets has accepted the joint `current_value_` under this ballot.
Task<Status> RegisterClient::finish_membership_change() {
  CIRRUS_ASSERT(current_value_->is_joint() && current_value_->stamp.ballot == ballot_.number);
  RegisterValue value = *current_value_;
  const VoterSet old_coordinators =
      std::exchange(value.membership.coordinators, value.state.coordinators);
  ++value.membership.number;
  const Status status = co_await write_value(std::move(value));
  CIRRUS_CO_RETURN_IF_ERROR(status);

  // The removed coordinators keep this value only to forward stale cluster files.
  for (const NodeInfo& node : old_coordinators) {
    if (contains_node(current_value_->state.coordinators, node.id)) continue;
    transport_.send({node.address, kCoordinatorService},
                    VoteRequest{.voter = node.id, .ballot = ballot_, .value = current_value_});
  }
  co_return Status();
}

}  // namespace cirrus
