#include "cluster/register/vote_counter.h"

#include <algorithm>
#include <utility>

namespace cirrus {

VoteCounter::VoteCounter(std::vector<Address> seeds) : contacts_(seeds.begin(), seeds.end()) {}

void VoteCounter::record_answer(const Address& address, Result<ElectionState> answer) {
  if (!contacts_.contains(address)) return;
  if (answer.is_ok()) {
    errors_.erase(address);
    states_[address] = *std::move(answer);
  } else {
    states_.erase(address);
    errors_[address] = answer.get_error();
  }
  update_membership();
  update_confirmed_instance();
  update_contacts();
}

// A node of a deleted cluster may still answer at an address that a new cluster has reused.
uint64_t VoteCounter::find_most_common_instance() const {
  std::map<uint64_t, size_t> counts;
  uint64_t instance_id = membership_.has_value() ? membership_->instance_id : 0;
  for (const auto& [address, state] : states_) {
    if (state.membership.has_value()) ++counts[state.membership->instance_id];
  }
  size_t highest_count = counts[instance_id];
  for (const auto& [other_instance_id, count] : counts) {
    if (count <= highest_count) continue;
    instance_id = other_instance_id;
    highest_count = count;
  }
  return instance_id;
}

// An unconfirmed membership may belong to an abandoned history, so it ends with its last answer.
void VoteCounter::update_membership() {
  const uint64_t instance_id = find_most_common_instance();
  const Membership* newest =
      confirmed_.has_value() && confirmed_->instance_id == instance_id ? &*confirmed_ : nullptr;
  for (const auto& [address, state] : states_) {
    if (!state.membership.has_value() || state.membership->instance_id != instance_id) continue;
    if (newest == nullptr || newest->number < state.membership->number) newest = &*state.membership;
  }
  if (newest != nullptr) membership_ = *newest;
}

void VoteCounter::update_confirmed_instance() {
  if (!membership_.has_value()) return;
  const size_t confirmation_count =
      std::ranges::count_if(get_coordinator_states(), [this](const ElectionState* state) {
        return state->membership && state->membership->instance_id == membership_->instance_id;
      });
  if (confirmation_count >= get_required_count()) confirmed_instance_id_ = membership_->instance_id;
}

void VoteCounter::update_contacts() {
  if (!membership_.has_value()) return;
  const size_t confirmation_count =
      std::ranges::count_if(get_coordinator_states(), [this](const ElectionState* state) {
        return state->membership == membership_ && state->next_coordinators.empty();
      });
  if (confirmation_count >= get_required_count()) {
    confirmed_ = membership_;
    contacts_.clear();
  }
  for (const NodeInfo& node : membership_->coordinators) contacts_.insert(node.address);
  for (const auto& [address, state] : states_) {
    if (state.membership != membership_) continue;
    contacts_.insert(state.next_coordinators.begin(), state.next_coordinators.end());
  }
  const auto is_dropped = [this](const auto& entry) { return !contacts_.contains(entry.first); };
  std::erase_if(states_, is_dropped);
  std::erase_if(errors_, is_dropped);
}

std::vector<const ElectionState*> VoteCounter::get_coordinator_states() const {
  std::vector<const ElectionState*> states;
  if (!membership_.has_value()) return states;
  for (const NodeInfo& node : membership_->coordinators) {
    const auto state = states_.find(node.address);
    if (state != states_.end()) states.push_back(&state->second);
  }
  return states;
}

bool VoteCounter::has_announced(const Address& address, const Membership& membership) const {
  const auto state = states_.find(address);
  return state != states_.end() && state->second.membership == membership;
}

bool VoteCounter::has_answers_of_majority() const {
  return membership_.has_value() && get_coordinator_states().size() >= get_required_count();
}

bool VoteCounter::is_undelivered(const Candidacy& candidacy) const {
  return std::ranges::any_of(get_coordinator_states(), [&](const ElectionState* state) {
    const std::optional<Candidacy>& nominee = state->nominee;
    return nominee.has_value() && !nominee->is_elected &&
           std::pair(nominee->penalty, nominee->id) > std::pair(candidacy.penalty, candidacy.id);
  });
}

std::map<uint64_t, VoteCounter::NominationCount> VoteCounter::count_nominations() const {
  std::map<uint64_t, NominationCount> nominations;
  for (const ElectionState* state : get_coordinator_states()) {
    if (!state->nominee.has_value()) continue;
    NominationCount& nomination = nominations[state->nominee->id];
    if (!nomination.candidacy.is_elected) nomination.candidacy = *state->nominee;
    ++nomination.count;
  }
  return nominations;
}

std::optional<Candidacy> VoteCounter::find_majority_nominee() const {
  for (const auto& [id, nomination] : count_nominations()) {
    if (nomination.count >= get_required_count()) return nomination.candidacy;
  }
  return std::nullopt;
}

std::optional<Candidacy> VoteCounter::find_likely_controller() const {
  NominationCount best;
  for (const auto& [id, nomination] : count_nominations()) {
    if (nomination.candidacy.is_elected && nomination.count > best.count) best = nomination;
  }
  return best.count > 0 ? std::optional(best.candidacy) : std::nullopt;
}

std::vector<Error> VoteCounter::get_refusals() const {
  std::vector<Error> refusals;
  for (const auto& [address, error] : errors_) {
    if (error.get_class() == ErrorClass::permanent) refusals.push_back(error);
  }
  return refusals;
}

std::optional<Error> VoteCounter::find_refusal_of_majority() const {
  const std::vector<Error> refusals = get_refusals();
  if (refusals.size() < get_majority_size(contacts_.size())) return std::nullopt;
  return refusals.front();
}

Error VoteCounter::describe_missing_controller() const {
  if (has_answers_of_majority()) {
    return make_error(ErrorCode::unavailable,
                      "the coordinators have elected no controller; it needs a running node with "
                      "the stateless role");
  }
  if (!membership_.has_value() && states_.size() >= get_majority_size(contacts_.size())) {
    return make_error(ErrorCode::unavailable,
                      "no coordinator holds a cluster state; for a new cluster, run `cirruskv "
                      "create`");
  }
  std::string causes;
  size_t overloaded_count = 0;
  for (const auto& [address, error] : errors_) {
    causes += fmt::format("; {} ({})", address.to_string(), error.message);
    if (error.code == ErrorCode::server_overloaded) ++overloaded_count;
  }
  if (overloaded_count > 0 &&
      states_.size() + overloaded_count >= get_majority_size(contacts_.size())) {
    return make_error(ErrorCode::unavailable,
                      "the coordinators run, but refuse this client{}; stop some other clients",
                      causes);
  }
  return make_error(
      ErrorCode::unavailable,
      "no majority of the coordinators answers{}; check the cluster file and start them, or if "
      "they are lost for good or have moved, see `cirruskv force-coordinators`",
      causes);
}

}  // namespace cirrus
