#include "cluster/register/controller_discovery.h"

#include <algorithm>

#include "cluster/call_set.h"
#include "cluster/register/election_tally.h"

namespace cirrus {
namespace {

constexpr Duration kAnswerTimeout = 1500ms;

// How long to wait for the other coordinators when a majority has answered but disagrees.
constexpr Duration kStragglerTimeout = 100ms;

// How long silent addresses in an outdated cluster file delay the use of other coordinators.
constexpr Duration kContradictionTimeout = 600ms;

// Whether `node`, which has answered with `state`, is a coordinator of a set that neither equals
// `coordinators` nor is changing.
bool is_coordinator_of_other_set(const Address& node, const ElectionState& state,
                                 const std::vector<Address>& coordinators) {
  if (!state.membership.has_value()) return false;
  const std::vector<Address> members = get_addresses(state.membership->coordinators);
  return std::ranges::count(members, node) > 0 &&
         !std::ranges::is_permutation(members, coordinators) && state.next_coordinators.empty();
}

}  // namespace

ControllerDiscovery::ControllerDiscovery(rpc::Transport& transport, ClusterFile cluster_file,
                                         ChangeCallback on_change)
    : transport_(transport),
      cluster_file_(std::move(cluster_file)),
      on_change_(std::move(on_change)) {}

Task<Result<Address>> ControllerDiscovery::find_controller() {
  ElectionTally tally(cluster_file_.coordinators);
  CallSet<Address, ElectionState> calls(transport_.get_runtime(), kAnswerTimeout);
  HashSet<Address> asked_addresses;
  HashSet<Address> retried_addresses;
  std::optional<Candidacy> nominee;
  while (!nominee.has_value() || !nominee->is_elected) {
    for (const Address& address : tally.get_contacts()) {
      if (!asked_addresses.insert(address).second) continue;
      calls.add(address, transport_.call({address, kCoordinatorService}, GetElectionRequest{}));
    }
    auto completion = co_await calls.read_next();
    if (!completion.has_value()) break;
    // An idle connection may date from before a reboot of the coordinator.
    if (completion->result.has_error(ErrorCode::connection_failed) &&
        retried_addresses.insert(completion->key).second) {
      asked_addresses.erase(completion->key);
      continue;
    }
    tally.record_answer(completion->key, std::move(completion->result));
    nominee = tally.find_majority_nominee();
    if (tally.has_answers_of_majority()) calls.shorten_timeout(kStragglerTimeout);
  }

  CIRRUS_CO_RETURN_IF_ERROR(check_instance(tally.get_confirmed_instance_id()));
  if (const std::optional<Membership>& membership = tally.get_confirmed_membership()) {
    update_coordinators(get_addresses(membership->coordinators));
  }
  if (const std::optional<Error> refusal = tally.find_refusal_of_majority();
      refusal.has_value() && !tally.has_answers_of_majority()) {
    co_return *refusal;
  }
  if (!nominee.has_value()) nominee = tally.find_likely_controller();
  if (!nominee.has_value()) co_return tally.describe_missing_controller();
  co_return nominee->address;
}

Task<bool> ControllerDiscovery::is_contradicted_by_majority(std::vector<Address> coordinators) {
  if (std::ranges::is_permutation(coordinators, cluster_file_.coordinators)) co_return false;
  CallSet<Address, ElectionState> calls(transport_.get_runtime(), kContradictionTimeout);
  const auto send_request = [&](const Address& node) {
    calls.add(node, transport_.call({node, kCoordinatorService}, GetElectionRequest{}));
  };
  const std::vector<Address> listed_nodes = cluster_file_.coordinators;
  std::ranges::for_each(listed_nodes, send_request);
  const size_t required_count = get_majority_size(listed_nodes.size());
  HashSet<Address> queried_addresses(listed_nodes.begin(), listed_nodes.end());
  HashSet<Address> retried_addresses;
  // Both count only `listed_nodes`.
  size_t pending_count = listed_nodes.size();
  size_t contradiction_count = 0;
  HashMap<uint64_t, size_t> counts_by_membership;
  // Of a set whose own majority confirms it. A minority can have missed its replacement.
  std::optional<uint64_t> epoch;
  while (contradiction_count < required_count || !epoch.has_value()) {
    if (contradiction_count + pending_count < required_count) co_return false;
    const auto completion = co_await calls.read_next();
    if (!completion.has_value()) co_return false;
    const auto& [node, state] = *completion;
    if (state.has_error(ErrorCode::connection_failed) && retried_addresses.insert(node).second) {
      send_request(node);
      continue;
    }
    const bool is_listed = std::ranges::count(listed_nodes, node) > 0;
    if (is_listed) --pending_count;
    if (!state.is_ok() || !is_coordinator_of_other_set(node, *state, coordinators)) continue;
    if (is_listed) ++contradiction_count;
    const Membership membership = state->membership.value_or(Membership());
    if (++counts_by_membership[membership.number] >=
        get_majority_size(membership.coordinators.size())) {
      epoch = membership.get_epoch();
    }
    for (const NodeInfo& member : membership.coordinators) {
      if (queried_addresses.insert(member.address).second) send_request(member.address);
    }
  }
  const bool is_superseded = co_await has_later_epoch(std::move(coordinators), epoch.value_or(0));
  co_return !is_superseded;
}

Task<bool> ControllerDiscovery::has_later_epoch(std::vector<Address> coordinators, uint64_t epoch) {
  CallSet<Address, ElectionState> calls(transport_.get_runtime(), kAnswerTimeout);
  for (const Address& node : coordinators) {
    calls.add(node, transport_.call({node, kCoordinatorService}, GetElectionRequest{}));
  }
  while (const auto completion = co_await calls.read_next()) {
    const Result<ElectionState>& state = completion->result;
    if (!state.is_ok() || !state->membership.has_value()) continue;
    if (std::ranges::is_permutation(get_addresses(state->membership->coordinators), coordinators)) {
      co_return state->membership->get_epoch() > epoch;
    }
  }
  co_return false;
}

Status ControllerDiscovery::check_instance(uint64_t confirmed_id) const {
  const uint64_t own_id = transport_.get_instance_id();
  if (own_id == 0 || confirmed_id == 0 || own_id == confirmed_id) return {};
  return make_error(ErrorCode::wrong_cluster,
                    "cluster '{}' has been created again: this process has used instance {:x}, but "
                    "the coordinators run instance {:x}; open the database again",
                    cluster_file_.cluster_id, own_id, confirmed_id);
}

void ControllerDiscovery::update_coordinators(std::vector<Address> coordinators) {
  if (std::ranges::is_permutation(coordinators, cluster_file_.coordinators)) return;
  cluster_file_.coordinators = std::move(coordinators);
  if (on_change_) on_change_(cluster_file_);
}

}  // namespace cirrus
