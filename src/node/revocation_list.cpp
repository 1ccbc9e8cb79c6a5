#include "node/revocation_list.h"

#include <algorithm>

#include "cluster/call_set.h"
#include "runtime/ticks.h"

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
      lease_(context.node.get_storage_endpoint().service),
      service_(context.transport, kRevocationService),
      tasks_(context.runtime.get_scheduler()) {
  counter_.confirm_ids(stored_ids);
  apply_counter();
  if (has_tls) service_.add_handler(this, &RevocationList::handle_list);
  tasks_.spawn(follow_views());
}

Task<> RevocationList::start_exchanges(std::vector<Address> coordinators) {
  std::set<Address> contacts(coordinators.begin(), coordinators.end());
  co_await fetch_lists(std::move(contacts), {}, kExchangeTimeout);
  service_.add_handler(this, &RevocationList::handle_exchange);
  tasks_.spawn(run_exchanges());
}

Error RevocationList::make_unconfirmed_error(rpc::CredentialId id) const {
  return make_error(ErrorCode::process_behind,
                    "{0} reaches no majority of the coordinators, so it cannot tell whether "
                    "credential {1:016x} has been revoked. If it has not, run `cirruskv credential "
                    "confirm --data-directory {2} {1:016x}` on that node's machine",
                    context_.node.address.to_string(), id,
                    context_.runtime.get_disk().get_file_system().get_root_path());
}

void RevocationList::apply_counter() {
  context_.transport.set_revoked_credentials(counter_.list_refused_ids());
  if (verification_transport_.has_value())
    verification_transport_->set_revoked_credentials(get_ids());
  const uint64_t checksum = compute_revocation_checksum(get_ids());
  if (std::exchange(checksum_, checksum) != checksum) changed_.notify_all();
}

void RevocationList::report_dispute() {
  std::string sources;
  for (const Address& source : counter_.list_disputed_sources())
    sources += " " + source.to_string();
  if (std::exchange(has_reported_dispute_, !sources.empty()) || sources.empty()) return;
  context_.runtime.log(Severity::warning, "revocations_disputed",
                       "unconfirmed lists revoke the servers at{}; start a majority of the "
                       "coordinators, or stop the revoked server and restart this node",
                       sources);
}

rpc::Transport& RevocationList::select_transport() {
  if (!counter_.has_pending_lists()) return context_.transport;
  if (!verification_transport_.has_value()) {
    verification_transport_.emplace(context_.runtime, context_.transport.get_options());
    verification_transport_->set_revoked_credentials(get_ids());
  }
  verification_transport_->bind_to_instance(context_.transport.get_instance_id());
  return *verification_transport_;
}

Task<> RevocationList::follow_views() {
  while (true) {
    co_await context_.views.wait_for_change();
    const std::vector<uint64_t>& ids =
        context_.views.get()->state.configuration.revoked_credentials;
    if (counter_.are_ids_confirmed(ids)) continue;
    counter_.confirm_ids(ids);
    apply_counter();
  }
}

Task<> RevocationList::run_exchanges() {
  while (true) {
    co_await sleep_until_tick(context_.runtime, kExchangeInterval);
    // One further peer serves a node that reaches no coordinator.
    std::set<Address> peers;
    std::vector<Address> connected_peers = context_.transport.list_connected_peers();
    std::erase(connected_peers, context_.node.address);
    context_.runtime.get_random().shuffle(connected_peers);
    if (!connected_peers.empty()) peers.insert(connected_peers.front());
    const std::vector<Address> outdated_peers = co_await fetch_lists(
        elector_.get_counter().get_contacts(), std::move(peers), kExchangeTimeout);
    const ExchangeRevocationsRequest request{{context_.node.address}};
    for (const Address& peer : outdated_peers) {
      context_.transport.send({peer, kRevocationService}, request);
    }
    report_dispute();
  }
}

Task<std::vector<Address>> RevocationList::fetch_lists(std::set<Address> coordinators,
                                                       std::set<Address> peers, Duration timeout) {
  peers.insert(coordinators.begin(), coordinators.end());
  peers.erase(context_.node.address);
  rpc::Transport& transport = select_transport();
  const Instant start_time = context_.runtime.get_time();
  const ListRevocationsRequest request{checksum_};
  CallSet<Address, ListRevocationsReply> calls(context_.runtime, timeout);
  for (const Address& peer : peers) {
    calls.add(peer, transport.call({peer, kRevocationService}, request));
  }
  const size_t own_count = coordinators.count(context_.node.address);
  size_t coordinator_count = own_count;
  std::vector<Address> outdated_peers;
  while (const auto completion = co_await calls.read_next()) {
    const auto& [peer, reply] = *completion;
    const std::optional<rpc::Credential> credential = transport.find_server_credential(peer);
    if (!reply.is_ok() || !credential.has_value()) continue;
    coordinator_count += coordinators.count(peer);
    if (!reply->ids.has_value()) continue;
    record_list(peer, *credential, *reply->ids);
    if (!std::ranges::includes(*reply->ids, get_ids())) outdated_peers.push_back(peer);
  }
  if (2 * coordinator_count > coordinators.size()) lease_.record_majority_contact(start_time);
  // The empty list of a node that has not joined the cluster refutes nothing.
  if (context_.transport.get_instance_id() == 0) coordinator_count -= own_count;
  // Applied any earlier, a forged list could close the connection that delivers the true one.
  if (counter_.has_pending_lists()) {
    if (2 * coordinator_count > coordinators.size()) counter_.resolve_lists(coordinators);
    apply_counter();
  }
  co_return outdated_peers;
}

void RevocationList::record_list(const Address& peer, const rpc::Credential& credential,
                                 const std::vector<uint64_t>& ids) {
  if (counter_.are_ids_confirmed(ids)) return;
  // A peer with this node's credential is revoked only if this node is.
  if (credential.id == context_.transport.get_options().tls->get_credential().id) {
    counter_.confirm_ids(ids);
    apply_counter();
  } else {
    counter_.record_list(peer, credential, ids);
  }
}

Result<ListRevocationsReply> RevocationList::handle_list(const ListRevocationsRequest& request) {
  return request.known_checksum == checksum_ ? ListRevocationsReply{}
                                             : ListRevocationsReply{get_ids()};
}

Task<Result<rpc::Empty>> RevocationList::handle_exchange(ExchangeRevocationsRequest request) {
  std::set<Address> peers(request.peers.begin(), request.peers.end());
  const Instant arrival_time = context_.runtime.get_time();
  co_await fetch_lists(elector_.get_counter().get_contacts(), std::move(peers),
                       kRequestedExchangeTimeout);
  const std::optional<uint64_t> id = request.operator_credential_id;
  if (id.has_value() &&
      !lease_.admits_forced_change(*id, arrival_time, context_.runtime.get_time())) {
    co_return make_unconfirmed_error(*id);
  }
  co_return rpc::Empty{};
}

}  // namespace cirrus::node
