#include "cluster/disaster_recovery/lost_coordinators.h"

#include <algorithm>

#include "cluster/call_set.h"
#include "cluster/register/register_quorum.h"

namespace cirrus {
namespace {

constexpr Duration kMinWaitDuration = 5s;
constexpr Duration kPollInterval = 500ms;
constexpr Duration kQueryTimeout = 30s;
constexpr Duration kStragglerTimeout = 2s;

bool has_caught_up_majority(const RegisterInventory& inventory) {
  if (!inventory.newest_state.value.has_value()) return false;
  QuorumCounter quorum(inventory.newest_state.value->get_voter_sets());
  for (const ReadRegisterReply& reply : inventory.replies) {
    if (reply.is_caught_up) quorum.record_success(reply.node);
  }
  return quorum.is_reached();
}

std::optional<CoordinatorReplacement> plan_replacement(
    const RegisterValue& value, const std::vector<ReadRegisterReply>& replies) {
  const VoterSet& voters = value.membership.coordinators;
  CoordinatorReplacement replacement;
  size_t present_count = 0;
  size_t voting_count = 0;
  for (const NodeInfo& voter : voters) {
    const auto reply = std::ranges::find(
        replies, voter.address, [](const ReadRegisterReply& entry) { return entry.node.address; });
    const bool has_replied = reply != replies.end();
    if (has_replied && !value.state.configuration.is_retired(reply->node.id))
      replacement.coordinators.push_back(voter.address);
    if (!has_replied || reply->node.id != voter.id) {
      replacement.lost_coordinator = voter.address;
    } else if (!reply->is_damaged) {
      ++present_count;
      if (reply->is_caught_up) ++voting_count;
    }
  }
  const bool is_waiting =
      replacement.lost_coordinator != Address() && 2 * voting_count <= voters.size();
  if (!is_waiting || 2 * present_count <= voters.size() || replacement.coordinators.empty())
    return std::nullopt;
  return replacement;
}

}  // namespace

Task<std::optional<CoordinatorReplacement>> find_lost_coordinators(
    rpc::Transport& transport, std::vector<Address> coordinators) {
  const Instant deadline = transport.get_runtime().get_time() + kMinWaitDuration;
  while (true) {
    const RegisterInventory listed =
        co_await collect_register_inventory(transport, coordinators, InventoryExtent::majority);
    if (has_caught_up_majority(listed)) co_return std::nullopt;
    if (transport.get_runtime().get_time() < deadline) {
      co_await sleep_for(kPollInterval);
      continue;
    }
    const std::optional<RegisterValue>& value = listed.newest_state.value;
    if (!value.has_value()) co_return std::nullopt;
    const RegisterInventory voters = co_await collect_register_inventory(
        transport, get_addresses(value->membership.coordinators), InventoryExtent::all);
    co_return plan_replacement(voters.newest_state.value.value_or(*value), voters.replies);
  }
}

Task<std::optional<CoordinatorReplacement>> query_lost_coordinators(
    rpc::Transport& transport, std::vector<Address> coordinators) {
  CallSet<Address, FindLostCoordinatorsReply> calls(transport.get_runtime(), kQueryTimeout);
  const FindLostCoordinatorsRequest request{coordinators};
  const auto send_request = [&](const Address& node) {
    calls.add(node, transport.call({node, kCoordinatorService}, request));
  };
  std::ranges::for_each(coordinators, send_request);
  HashSet<Address> retried_addresses;
  while (const auto completion = co_await calls.read_next()) {
    // An idle connection may date from before the power loss.
    if (completion->result.has_error(ErrorCode::connection_failed) &&
        retried_addresses.insert(completion->key).second) {
      send_request(completion->key);
    }
    if (!completion->result.is_ok()) continue;
    if (completion->result->replacement.has_value()) co_return completion->result->replacement;
    calls.shorten_timeout(kStragglerTimeout);
  }
  co_return std::nullopt;
}

}  // namespace cirrus
