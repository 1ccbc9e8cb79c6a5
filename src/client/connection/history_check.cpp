#include "client/connection/history_check.h"

#include <algorithm>
#include <map>

#include "base/probe.h"
#include "cluster/call_set.h"
#include "protocol/coordinator_messages.h"
#include "runtime/combinators.h"

namespace cirrus::client {
namespace {

constexpr Duration kAnswerTimeout = 1500ms;
// How long silent addresses delay a client if only their objection can refuse the view.
constexpr Duration kObjectionTimeout = 600ms;

// Disk formats 1 and 2 record no former coordinators. A cluster file with an incarnation is newer
// than those formats, and after a marked restore the operator replaces the outdated files.
bool may_predate_former_coordinators(const ClusterFile& cluster_file, const ClientView& view) {
  const std::vector<Incarnation>& incarnations = view.lineage.incarnations;
  const bool is_upgraded =
      incarnations.empty() || (incarnations.front().parent_id == 0 &&
                               incarnations.front().cause != IncarnationCause::creation);
  return is_upgraded && view.lineage.get_restore_id() == 0 &&
         cluster_file.incarnation.instance_id != view.instance_id;
}

bool was_coordinator(const Address& address, const ClientView& view) {
  return std::ranges::count(view.coordinators, address) > 0 ||
         std::ranges::count(view.former_coordinators, address) > 0;
}

Task<> add_numeric_addresses(Network& network, Address address, std::vector<Address>& addresses) {
  const Result<std::vector<Address>> resolved =
      co_await network.resolve_address(std::move(address));
  if (resolved.is_ok()) std::ranges::copy(*resolved, std::back_inserter(addresses));
}

// Removes the other spellings of addresses that are or were coordinators of `view`.
Task<> remove_coordinator_aliases(Runtime& runtime, const ClientView& view,
                                  std::vector<Address>& addresses) {
  std::vector<Address> numeric_coordinators;
  std::map<Address, std::vector<Address>> numeric_addresses;
  TaskGroup lookups(runtime.get_scheduler());
  for (const Address& address : addresses) {
    lookups.spawn(
        add_numeric_addresses(runtime.get_network(), address, numeric_addresses[address]));
  }
  for (const auto* coordinators : {&view.coordinators, &view.former_coordinators}) {
    for (const Address& address : *coordinators) {
      lookups.spawn(add_numeric_addresses(runtime.get_network(), address, numeric_coordinators));
    }
  }
  co_await race(lookups.join(), run_timer(kObjectionTimeout));
  std::erase_if(addresses, [&](const Address& address) {
    const std::vector<Address>& resolved = numeric_addresses[address];
    return std::ranges::find_first_of(resolved, numeric_coordinators) != resolved.end();
  });
}

bool has_coordinators_of(const Membership& membership, const ClientView& view) {
  return std::ranges::is_permutation(get_addresses(membership.coordinators), view.coordinators);
}

// The first recovery after a restore skips versions.
bool may_be_restored(const ClientView& view) { return !view.skipped_versions.empty(); }

rpc::Call<ElectionState> request_election_state(rpc::Transport& transport, const Address& node) {
  return transport.call({node, kCoordinatorService}, GetElectionRequest{});
}

// Whether `node` is a member of a set that is not changing, and is not that of `view`.
bool is_member_of_other_set(const Address& node, const ElectionState& state,
                            const ClientView& view) {
  return state.membership.has_value() && state.next_coordinators.empty() &&
         std::ranges::count(get_addresses(state.membership->coordinators), node) > 0 &&
         !has_coordinators_of(*state.membership, view);
}

// Returns the epoch of the other set if a majority of `listed_nodes` are members of one. A majority
// of that set must confirm it, because a minority can have missed its replacement.
Task<std::optional<uint64_t>> find_objecting_epoch(rpc::Transport& transport,
                                                   const ClientView& view,
                                                   const std::vector<Address>& listed_nodes) {
  CallSet<Address, ElectionState> calls(transport.get_runtime(), kObjectionTimeout);
  std::vector<Address> asked_nodes;
  const auto ask_once = [&](const Address& node) {
    if (std::ranges::count(asked_nodes, node) > 0) return;
    asked_nodes.push_back(node);
    calls.add(node, request_election_state(transport, node));
  };
  std::ranges::for_each(listed_nodes, ask_once);

  const size_t required_count = get_majority_size(listed_nodes.size());
  size_t pending_count = listed_nodes.size();  // Both count only `listed_nodes`.
  size_t objection_count = 0;
  std::vector<Address> retried_nodes;
  std::map<uint64_t, size_t> counts_by_membership;
  std::optional<uint64_t> epoch;
  while (objection_count < required_count || !epoch.has_value()) {
    if (objection_count + pending_count < required_count) co_return std::nullopt;
    const auto completion = co_await calls.read_next();
    if (!completion.has_value()) co_return std::nullopt;
    const auto& [node, state] = *completion;
    // The connection may be older than a restart of the node.
    if (state.has_error(ErrorCode::connection_failed) &&
        std::ranges::count(retried_nodes, node) == 0) {
      retried_nodes.push_back(node);
      calls.add(node, request_election_state(transport, node));
      continue;
    }
    const size_t listed_count = std::ranges::count(listed_nodes, node);
    pending_count -= listed_count;
    if (!state.is_ok() || !is_member_of_other_set(node, *state, view)) continue;
    objection_count += listed_count;
    const Membership& membership = *state->membership;
    const size_t confirmation_count = ++counts_by_membership[membership.number];
    if (confirmation_count >= get_majority_size(membership.coordinators.size())) {
      epoch = membership.get_epoch();
    }
    std::ranges::for_each(get_addresses(membership.coordinators), ask_once);
  }
  co_return epoch;
}

// Asks the coordinators of `view`, with which an operator's command may have superseded `epoch`.
Task<ViewConflict> confirm_conflict(rpc::Transport& transport, const ClientView& view,
                                    uint64_t epoch) {
  CallSet<Address, ElectionState> calls(transport.get_runtime(), kAnswerTimeout);
  for (const Address& node : view.coordinators) {
    calls.add(node, request_election_state(transport, node));
  }
  size_t confirmation_count = 0;
  while (const auto completion = co_await calls.read_next()) {
    const Result<ElectionState>& state = completion->result;
    if (!state.is_ok() || !state->membership.has_value()) continue;
    if (!has_coordinators_of(*state->membership, view)) continue;
    if (state->membership->get_epoch() > epoch) co_return ViewConflict::none;
    if (!state->next_coordinators.empty()) continue;
    if (++confirmation_count == get_majority_size(view.coordinators.size()))
      co_return ViewConflict::confirmed;
  }
  co_return ViewConflict::unconfirmed;
}

}  // namespace

Status check_lineage(const ClientView& view, const ClusterFile& cluster_file) {
  const auto& [instance_id, id, is_pending] = cluster_file.incarnation;
  // An incarnation of another instance is void, because the cluster has been created again.
  if (instance_id != view.instance_id || id == 0 || view.lineage.contains(id)) return {};
  return make_error(
      is_pending ? ErrorCode::unavailable : ErrorCode::history_diverged,
      "this client belongs to incarnation {:x}, but the cluster runs {:x}, which does not descend "
      "from it, as after a restore; to use that history, delete the .incarnation file beside the "
      "cluster file and any in $XDG_STATE_HOME/cirruskv or ~/.local/state/cirruskv, and open the "
      "database with the cluster file of one of its nodes",
      id, view.lineage.get_id());
}

Task<bool> is_cluster_file_accounted(rpc::Transport& transport, const ClientView& view,
                                     const ClusterFile& cluster_file) {
  if (!may_be_restored(view)) co_return true;

  std::vector<Address> unknown_addresses = cluster_file.coordinators;
  std::erase_if(unknown_addresses,
                [&](const Address& address) { return was_coordinator(address, view); });
  const size_t listed_count = cluster_file.coordinators.size();
  const size_t required_count = get_majority_size(listed_count);
  if (listed_count - unknown_addresses.size() < required_count) {
    co_await remove_coordinator_aliases(transport.get_runtime(), view, unknown_addresses);
  }
  size_t accounted_count = listed_count - unknown_addresses.size();
  if (accounted_count >= required_count) co_return true;

  CIRRUS_PROBE("client asks the addresses of its cluster file that a view does not name");
  const bool does_silence_count = may_predate_former_coordinators(cluster_file, view);
  CallSet<Address, ElectionState> calls(transport.get_runtime(),
                                        does_silence_count ? kObjectionTimeout : kAnswerTimeout);
  for (const Address& address : unknown_addresses) {
    calls.add(address, request_election_state(transport, address));
  }
  while (const auto completion = co_await calls.read_next()) {
    const Result<ElectionState>& state = completion->result;
    const bool is_accounted = state.is_ok() && state->membership.has_value()
                                  ? has_coordinators_of(*state->membership, view)
                                  : does_silence_count;
    if (is_accounted && ++accounted_count == required_count) co_return true;
  }
  co_return false;
}

Task<ViewConflict> find_view_conflict(rpc::Transport& transport, const ClientView& view,
                                      const ClusterFile& cluster_file) {
  const std::vector<Address>& listed_nodes = cluster_file.coordinators;
  if (!may_be_restored(view) || std::ranges::is_permutation(listed_nodes, view.coordinators)) {
    co_return ViewConflict::none;
  }
  const std::optional<uint64_t> epoch =
      co_await find_objecting_epoch(transport, view, listed_nodes);
  if (!epoch.has_value()) co_return ViewConflict::none;
  CIRRUS_PROBE("most addresses of a cluster file run other coordinators than the view");
  co_return co_await confirm_conflict(transport, view, *epoch);
}

}  // namespace cirrus::client
