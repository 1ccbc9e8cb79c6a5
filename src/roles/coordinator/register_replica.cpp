#include "roles/coordinator/register_replica.h"

#include <algorithm>

namespace cirrus::coordinator {
namespace {

// Forgetting a set is safe, but adopting it again needs more running peers than voting does.
constexpr size_t kMaxAdoptedSetCount = 256;

std::vector<NodeId> get_sorted_ids(const VoterSet& voters) {
  std::vector<NodeId> ids;
  ids.reserve(voters.size());
  for (const NodeInfo& voter : voters) ids.push_back(voter.id);
  std::ranges::sort(ids);
  return ids;
}

}  // namespace

bool RegisterReplica::has_adopted(const VoterSet& voters) const {
  return std::ranges::count(adopted_sets_, get_sorted_ids(voters)) > 0;
}

size_t RegisterReplica::get_required_peer_count(size_t voter_count) const {
  // A sole coordinator has no peer to ask, so it can only trust an intact file.
  if (voter_count == 1 && !is_damaged_) return 0;
  return voter_count - get_majority_size(voter_count) + 1;
}

void RegisterReplica::adopt(const VoterSet& voters, const RegisterState& peer_state) {
  if (state_.merge(peer_state) || is_damaged_) ++change_count_;
  is_damaged_ = false;
  if (has_adopted(voters)) return;
  adopted_sets_.push_back(get_sorted_ids(voters));
  if (adopted_sets_.size() > kMaxAdoptedSetCount) adopted_sets_.pop_front();
}

bool RegisterReplica::claim(const Ballot& ballot) {
  if (ballot == state_.promise) return true;
  if (is_damaged_ || ballot.number <= state_.promise.number) return false;
  state_.promise = ballot;
  ++change_count_;
  return true;
}

bool RegisterReplica::write(const Ballot& ballot, const RegisterValue& value) {
  if (is_damaged_ || ballot.number < state_.promise.number) return false;
  if (state_.merge({ballot, value})) ++change_count_;
  return true;
}

}  // namespace cirrus::coordinator
