#include "node/revocation_list.h"

#include <algorithm>

#include "cluster/audit/audit_log.h"
#include "cluster/call_set.h"
#include "runtime/ticks.h"

namespace cirrus::node {
namespace {

constexpr Duration kExchangeTimeout = 1s;
// Above the transport's silence timeout, so that a requested exchange skips no reachable peer.
constexpr Duration kRequestedExchangeTimeout = 10s;

}  // namespace

RevocationList::RevocationList(RoleContext context, const Elector& elector, bool has_tls,
                               const NodeIdentity& identity)
    : context_(context),
      elector_(elector),
      lease_(context.node.get_storage_endpoint().service),
      service_(context.transport, kRevocationService),
      tasks_(context.runtime.get_scheduler()) {
  if (identity.published_value) stored_membership_ = identity.published_value->membership;
  counter_.confirm_ids(identity.revoked_credentials);
  apply_counter();
  if (has_tls) service_.add_handler(this, &RevocationList::handle_list);
  tasks_.spawn(follow_views());
}

Task<> RevocationList::start_exchanges(std::vector<Address> coordinators) {
  std::set<Address> contacts(coordinators.begin(), coordinators.end());
  co_await fetch_lists(std::move(contacts), {}, kExchangeTimeout);
  service_.add_handler(this, &RevocationList::handle_exchange);
  service_.add_handler(this, &RevocationList::handle_add);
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
    co_await sleep_until_tick(context_.runtime, kRevocationExchangeInterval);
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
  std::map<Address, NodeId> answers{{context_.node.address, context_.node.id}};
  std::vector<Address> outdated_peers;
  while (const auto completion = co_await calls.read_next()) {
    const auto& [peer, reply] = *completion;
    const std::optional<rpc::Credential> credential = transport.find_server_credential(peer);
    if (!reply.is_ok() || !credential.has_value()) continue;
    coordinator_count += coordinators.count(peer);
    answers[peer] = reply->node;
    if (!reply->ids.has_value()) continue;
    record_list(peer, *credential, *reply->ids);
    if (!std::ranges::includes(*reply->ids, get_ids())) outdated_peers.push_back(peer);
  }
  renew_lease(answers, coordinators, start_time);
  // The empty list of a node that has not joined the cluster refutes nothing.
  if (context_.transport.get_instance_id() == 0) coordinator_count -= own_count;
  // Applied any earlier, a forged list could close the connection that delivers the true one.
  if (counter_.has_pending_lists()) {
    if (2 * coordinator_count > coordinators.size()) counter_.resolve_lists(coordinators);
    apply_counter();
  }
  co_return outdated_peers;
}

// An empty node at a coordinator's address has a new id, and has missed all revocations.
void RevocationList::renew_lease(const std::map<Address, NodeId>& answers,
                                 const std::set<Address>& coordinators, Instant contact_time) {
  const std::optional<Membership>& current = elector_.get_counter().get_membership();
  const std::optional<Membership>& membership = current.has_value() ? current : stored_membership_;
  if (!membership.has_value()) {
    const size_t answer_count = std::ranges::count_if(
        coordinators, [&](const Address& address) { return answers.contains(address); });
    if (2 * answer_count <= coordinators.size()) return;
    return lease_.record_majority_contact(contact_time, /*has_cluster=*/false);
  }
  const auto has_answered = [&](const NodeInfo& member) {
    return std::ranges::any_of(answers, [&](const auto& answer) {
      return answer.second == 0 ? answer.first == member.address : answer.second == member.id;
    });
  };
  const size_t member_count = std::ranges::count_if(membership->coordinators, has_answered);
  if (2 * member_count <= membership->coordinators.size()) return;
  lease_.record_majority_contact(contact_time, /*has_cluster=*/true);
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
  ListRevocationsReply reply{.node = context_.node.id};
  if (request.known_checksum != checksum_) reply.ids = get_ids();
  return reply;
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

Task<> RevocationList::handle_add(AddRevocationsRequest request,
                                  rpc::Responder<rpc::Empty> responder) {
  // The exchange closes the connection of a revoked caller.
  const Result<rpc::Empty> exchange =
      co_await handle_exchange({.operator_credential_id = responder.get_credential_id()});
  if (!exchange.is_ok()) co_return responder.fail(exchange.get_error());
  co_await wait_for_phase(TurnPhase::next_turn);
  if (responder.is_disconnected()) co_return;
  const rpc::Credential credential = context_.transport.get_options().tls->get_credential();
  ChangeDescriptions changes;
  for (const uint64_t id : request.ids) {
    if (id == credential.id || id == credential.serial_id) {
      co_return responder.fail(make_error(ErrorCode::invalid_argument,
                                          "node {} uses the revoked credential {:016x}; replace it",
                                          context_.node.address.to_string(), id));
    }
    if (!counter_.are_ids_confirmed({id}))
      changes.push_back(fmt::format("revoke credential {:016x}", id));
  }
  const AuditedRequest audit(context_.runtime, responder, std::move(changes));
  co_await audit.log_urgent_request();
  counter_.confirm_ids(request.ids);
  apply_counter();
  co_await audit.log_outcome({});
  responder.reply({});
}

}  // namespace cirrus::node
