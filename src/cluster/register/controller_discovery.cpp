#include "cluster/register/controller_discovery.h"

#include <algorithm>

#include "cluster/call_set.h"
#include "cluster/register/vote_counter.h"

namespace cirrus {
namespace {

constexpr Duration kAnswerTimeout = 1500ms;

// How long to wait for the other coordinators when a majority has answered but disagrees.
constexpr Duration kStragglerTimeout = 100ms;

}  // namespace

ControllerDiscovery::ControllerDiscovery(rpc::Transport& transport, ClusterFile cluster_file,
                                         ChangeCallback on_change)
    : transport_(transport),
      cluster_file_(std::move(cluster_file)),
      on_change_(std::move(on_change)) {}

Task<Result<Address>> ControllerDiscovery::find_controller() {
  VoteCounter counter(cluster_file_.coordinators);
  CallSet<Address, ElectionState> calls(transport_.get_runtime(), kAnswerTimeout);
  HashSet<Address> asked_addresses;
  HashSet<Address> retried_addresses;
  std::optional<Candidacy> nominee;
  while (!nominee.has_value() || !nominee->is_elected) {
    for (const Address& address : counter.get_contacts()) {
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
    counter.record_answer(completion->key, std::move(completion->result));
    nominee = counter.find_majority_nominee();
    if (counter.has_answers_of_majority()) calls.shorten_timeout(kStragglerTimeout);
  }

  CIRRUS_CO_RETURN_IF_ERROR(check_instance(counter.get_confirmed_instance_id()));
  if (const std::optional<Membership>& membership = counter.get_confirmed_membership()) {
    update_coordinators(get_addresses(membership->coordinators));
  }
  if (const std::optional<Error> refusal = counter.find_refusal_of_majority();
      refusal.has_value() && !counter.has_answers_of_majority()) {
    co_return *refusal;
  }
  if (!nominee.has_value()) nominee = counter.find_likely_controller();
  if (!nominee.has_value()) co_return counter.describe_missing_controller();
  co_return nominee->address;
}

Status ControllerDiscovery::check_instance(uint64_t confirmed_id) const {
  const uint64_t own_id = transport_.get_instance_id();
  if (own_id == 0 || confirmed_id == 0 || own_id == confirmed_id) return {};
  return make_error(ErrorCode::wrong_cluster,
                    "cluster '{}' has been created again: this process has used instance {:x}, but "
                    "the coordinators run instance {:x}; open the database again",
                    cluster_file_.cluster_id, own_id, confirmed_id);
}

void ControllerDiscovery::update_incarnation(const ClusterIncarnation& incarnation,
                                             bool has_earlier_incarnation) {
  cluster_file_.has_earlier_incarnation = has_earlier_incarnation;
  if (std::exchange(cluster_file_.incarnation, incarnation) == incarnation) return;
  if (on_change_) on_change_(cluster_file_);
}

void ControllerDiscovery::update_coordinators(std::vector<Address> coordinators) {
  if (std::ranges::is_permutation(coordinators, cluster_file_.coordinators)) return;
  cluster_file_.coordinators = std::move(coordinators);
  if (on_change_) on_change_(cluster_file_);
}

}  // namespace cirrus
