#include "client/connection/history_check.h"

#include <algorithm>

#include "base/probe.h"
#include "cluster/call_set.h"
#include "protocol/coordinator_messages.h"

namespace cirrus::client {
namespace {

constexpr Duration kAnswerTimeout = 1500ms;
// How long silent addresses delay a client for which may_predate_former_coordinators() holds.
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

bool has_coordinators_of(const Membership& membership, const ClientView& view) {
  return std::ranges::is_permutation(get_addresses(membership.coordinators), view.coordinators);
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
      "cluster file, and open the database with the cluster file of one of its nodes",
      id, view.lineage.get_id());
}

Task<bool> is_cluster_file_accounted(rpc::Transport& transport, const ClientView& view,
                                     const ClusterFile& cluster_file) {
  // The first recovery after a restore skips versions.
  if (view.skipped_versions.empty()) co_return true;

  std::vector<Address> unknown_addresses = cluster_file.coordinators;
  size_t accounted_count = std::erase_if(
      unknown_addresses, [&](const Address& address) { return was_coordinator(address, view); });
  const size_t required_count = get_majority_size(cluster_file.coordinators.size());
  if (accounted_count >= required_count) co_return true;

  CIRRUS_PROBE("client asks the addresses of its cluster file that a view does not name");
  const bool does_silence_count = may_predate_former_coordinators(cluster_file, view);
  CallSet<Address, ElectionState> calls(transport.get_runtime(),
                                        does_silence_count ? kObjectionTimeout : kAnswerTimeout);
  for (const Address& address : unknown_addresses) {
    calls.add(address, transport.call({address, kCoordinatorService}, GetElectionRequest{}));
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

}  // namespace cirrus::client
