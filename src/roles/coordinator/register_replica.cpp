#include "roles/coordinator/register_replica.h"

#include <algorithm>
#include <utility>

namespace cirrus::coordinator {
namespace {

// Forgetting a set is safe, but adopting it again needs more running peers than voting does.
constexpr size_t kMaxAdoptedSetCount = 256;

}  // namespace

// Sets differ by their addresses too, because a moved node's original may still run.
bool RegisterReplica::can_vote_in(const VoterSet& voters) const {
  return is_caught_up_ || std::ranges::any_of(adopted_sets_, [&](const VoterSet& adopted) {
           return std::ranges::is_permutation(adopted, voters);
         });
}

bool RegisterReplica::can_vote_on_value() const {
  return state_.value.has_value() &&
         std::ranges::all_of(state_.value->get_voter_sets(),
                             [this](const VoterSet& voters) { return can_vote_in(voters); });
}

size_t RegisterReplica::get_required_peer_count(const VoterSet& voters) const {
  // A sole coordinator has no peer to ask, so it can only trust an intact file.
  if (voters.size() == 1 && contains_node(voters, node_) && !is_damaged_) return 0;
  return voters.size() - get_majority_size(voters.size()) + 1;
}

void RegisterReplica::adopt(const VoterSet& voters, const RegisterState& peer_state) {
  if (std::exchange(is_damaged_, false)) ++change_count_;
  if (!can_vote_in(voters)) adopted_sets_.push_back(voters);
  if (adopted_sets_.size() > kMaxAdoptedSetCount) adopted_sets_.pop_front();
  merge_state(peer_state);
}

// A set votes only after a majority of its predecessor has accepted the joint value, which an
// adoption from the predecessor would have found. So if the newest value names adopted sets only,
// no later set had voted when this process started. An adoption without peers finds nothing, and so
// proves nothing.
void RegisterReplica::merge_state(const RegisterState& state) {
  CIRRUS_ASSERT(!is_damaged_, "only an adoption may repair a damaged state file");
  if (state_.merge(state)) ++change_count_;
  CIRRUS_ASSERT(get_stamp().ballot <= state_.promise.number,
                "the value has ballot {}, above the promise {}", get_stamp().ballot,
                state_.promise.number);
  if (is_caught_up_ || !state_.value.has_value()) return;
  const auto has_peers = [this](const VoterSet& voters) {
    return get_required_peer_count(voters) > 0;
  };
  is_caught_up_ =
      can_vote_on_value() && std::ranges::all_of(state_.value->get_voter_sets(), has_peers);
}

bool RegisterReplica::claim(const Ballot& ballot) {
  if (ballot == state_.promise) return true;
  if (is_damaged_ || ballot.number <= state_.promise.number) return false;
  state_.promise = ballot;
  ++change_count_;
  return true;
}

bool RegisterReplica::is_superseded(const Ballot& ballot, const RegisterValue& value) const {
  const uint64_t epoch = state_.value.has_value() ? state_.value->membership.get_epoch() : 0;
  return std::pair(value.membership.get_epoch(), ballot.number) <
         std::pair(epoch, state_.promise.number);
}

bool RegisterReplica::write(const Ballot& ballot, const RegisterValue& value) {
  if (is_damaged_ || is_superseded(ballot, value)) return false;
  const bool is_granted = ballot.number >= state_.promise.number;
  merge_state({ballot, value});
  CIRRUS_ASSERT(get_stamp() >= value.stamp);
  return is_granted;
}

bool RegisterReplica::learn(const RegisterValue& value) {
  CIRRUS_ASSERT(is_caught_up_);
  // A forced change that never began may have left a higher stamp in the same epoch.
  if (state_.value.has_value() && !state_.value->membership.has_later_epoch(value.membership) &&
      !state_.value->state.history.lineage.contains(value.state.history.lineage.get_id())) {
    state_.value.reset();
  }
  if (state_.value.has_value() && value.get_order() <= state_.value->get_order()) return false;
  const bool is_promised = value.stamp.ballot <= state_.promise.number;
  merge_state({is_promised ? state_.promise : Ballot{value.stamp.ballot}, value});
  return true;
}

}  // namespace cirrus::coordinator
