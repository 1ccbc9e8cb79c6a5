#include "protocol/coordinator_messages.h"

#include <algorithm>

namespace cirrus {

std::vector<Address> get_addresses(const VoterSet& voters) {
  std::vector<Address> addresses;
  addresses.reserve(voters.size());
  for (const NodeInfo& voter : voters) addresses.push_back(voter.address);
  return addresses;
}

bool contains_node(const VoterSet& voters, NodeId node) {
  return std::ranges::find(voters, node, &NodeInfo::id) != voters.end();
}

std::vector<VoterSet> RegisterValue::get_voter_sets() const {
  if (is_joint()) return {state.coordinators, membership.coordinators};
  return {membership.coordinators};
}

void RegisterValue::mark_restored(IncarnationId id) {
  Lineage& lineage = state.history.lineage;
  if (lineage.is_pending() && lineage.incarnations.back().cause == IncarnationCause::restore) {
    lineage.incarnations.pop_back();
  } else {
    membership.number += kMembershipsPerEpoch;
  }
  lineage.begin_incarnation(id, IncarnationCause::restore);
  state.expiry_suspension_id = id;
  state.conflicting_coordinators.clear();
}

void RegisterState::mark_restored(IncarnationId id) {
  promise = {promise.number + kForcedBallotJump};
  if (value.has_value()) value->mark_restored(id);
}

RegisterValue get_published_value(const ClusterView& view) {
  return {view.register_stamp,
          {view.state.instance_id, view.membership_number, view.state.coordinators},
          view.state};
}

bool RegisterState::merge(const RegisterState& other) {
  const Ballot old_promise = promise;
  if (other.promise.number > promise.number) {
    promise = other.promise;
  } else if (other.promise.number == promise.number && other.promise != promise) {
    // Either claimant may have won this number, so neither may get another vote for it.
    promise.claimant = 0;
  }
  const bool is_value_newer = other.value.has_value() &&
                              (!value.has_value() || other.value->get_order() > value->get_order());
  if (is_value_newer) {
    value = other.value;
  } else if (other.value.has_value() && other.value->get_order() == value->get_order() &&
             value->superseded_coordinators.empty()) {
    // `value` may come from a view.
    value->superseded_coordinators = other.value->superseded_coordinators;
  }
  return is_value_newer || promise != old_promise;
}

}  // namespace cirrus
