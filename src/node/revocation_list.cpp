#include "node/revocation_list.h"

#include <algorithm>
#include <iterator>

#include "cluster/call_set.h"

namespace cirrus::node {
namespace {

constexpr Duration kExchangeInterval = 1s;
constexpr Duration kExchangeTimeout = 1s;
// Above the transport's silence timeout, so that a requested exchange skips no reachable peer.
constexpr Duration kRequestedExchangeTimeout = 10s;

}  // namespace

RevocationList::RevocationList(RoleContext context, const Elector& elector, bool has_tls,
                               const std::vector<uint64_t>& stored_ids)
    : context_(context),
      elector_(elector),
      has_tls_(has_tls),
      service_(context.transport, kRevocationService),
      tasks_(context.runtime.get_scheduler()) {
  add_ids(stored_ids);
  if (has_tls_) service_.add_handler(this, &RevocationList::handle_list);
  tasks_.spawn(follow_views());
}

Task<> RevocationList::start_exchanges() {
  if (!has_tls_) co_return;
  co_await exchange_lists(elector_.get_tally().get_contacts(), kExchangeTimeout);
  service_.add_handler(this, &RevocationList::handle_add);
  service_.add_handler(this, &RevocationList::handle_exchange);
  tasks_.spawn(run_exchanges());
}

void RevocationList::add_ids(const std::vector<uint64_t>& ids) {
  const auto is_known = [this](uint64_t id) { return std::ranges::binary_search(ids_, id); };
  if (std::ranges::all_of(ids, is_known)) return;
  ids_.insert(ids_.end(), ids.begin(), ids.end());
  std::ranges::sort(ids_);
  ids_.erase(std::ranges::unique(ids_).begin(), ids_.end());
  checksum_ = compute_revocation_checksum(ids_);
  context_.transport.set_revoked_credentials(ids_);
  changed_.notify_all();
}

Task<> RevocationList::follow_views() {
  while (true) {
    co_await context_.views.wait_for_change();
    add_ids(context_.views.get()->state.configuration.revoked_credentials);
  }
}

Task<> RevocationList::run_exchanges() {
  while (true) {
    co_await sleep_for(kExchangeInterval);
    std::set<Address> peers = elector_.get_tally().get_contacts();
    // One further peer serves a node that reaches no coordinator.
    std::vector<Address> connected_peers = context_.transport.list_connected_peers();
    std::erase(connected_peers, context_.node.address);
    context_.runtime.get_random().shuffle(connected_peers);
    if (!connected_peers.empty()) peers.insert(connected_peers.front());
    co_await exchange_lists(std::move(peers), kExchangeTimeout);
  }
}

Task<> RevocationList::exchange_lists(std::set<Address> peers, Duration timeout) {
  peers.erase(context_.node.address);
  const ListRevocationsRequest request{checksum_};
  CallSet<Address, ListRevocationsReply> calls(context_.runtime, timeout);
  for (const Address& peer : peers) {
    calls.add(peer, context_.transport.call({peer, kRevocationService}, request));
  }
  while (const auto completion = co_await calls.read_next()) {
    if (!completion->result.is_ok()) continue;
    const std::optional<std::vector<uint64_t>>& peer_ids = completion->result->ids;
    if (!peer_ids.has_value()) continue;
    add_ids(*peer_ids);
    AddRevocationsMessage message;
    std::ranges::set_difference(ids_, *peer_ids, std::back_inserter(message.ids));
    if (message.ids.empty()) continue;
    context_.transport.send({completion->key, kRevocationService}, message);
  }
}

Result<ListRevocationsReply> RevocationList::handle_list(const ListRevocationsRequest& request) {
  return request.known_checksum == checksum_ ? ListRevocationsReply{} : ListRevocationsReply{ids_};
}

void RevocationList::handle_add(const AddRevocationsMessage& message) { add_ids(message.ids); }

Task<Result<rpc::Empty>> RevocationList::handle_exchange(ExchangeRevocationsRequest request) {
  std::set<Address> peers = elector_.get_tally().get_contacts();
  peers.insert(request.peers.begin(), request.peers.end());
  co_await exchange_lists(std::move(peers), kRequestedExchangeTimeout);
  co_return rpc::Empty{};
}

}  // namespace cirrus::node
