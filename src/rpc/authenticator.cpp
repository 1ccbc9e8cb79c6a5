#include "rpc/authenticator.h"

#include <algorithm>

namespace cirrus::rpc {
namespace {

constexpr Duration kReloadInterval = 1s;

// The wall clock can step, so a long wait for an expiry is divided.
constexpr std::chrono::seconds kMaxExpiryCheckInterval = 1min;

}  // namespace

Authenticator::Authenticator(Runtime& runtime, std::shared_ptr<TlsContext> tls)
    : runtime_(runtime), tls_(std::move(tls)), tasks_(runtime.get_scheduler()) {
  if (tls_ == nullptr) return;
  if (const Status status = tls_->get_revocation_file().take_read_failure(); !status.is_ok()) {
    runtime_.log(Severity::warning, "revocation_file_unreadable", "{}", status.get_error().message);
  }
  authorities_ = tls_->get_authorities();
  tenant_ = tls_->get_credential().principal.tenant;
  tasks_.spawn(reload_credential());
}

Task<Status> Authenticator::authenticate_server(PeerConnection& peer) {
  if (tls_ == nullptr) co_return Status();
  peer.presented_tenant = tenant_;
  const Status status = co_await run_tls_handshake(runtime_, *tls_, peer, nullptr);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  const Status validity = check_validity(*peer.credential);
  if (validity.is_ok() && peer.credential->principal.access == Access::node) co_return Status();
  co_return make_error(ErrorCode::connection_failed, "{} has no valid node credential ({})",
                       peer.socket->get_peer_address().to_string(), peer.credential->to_string());
}

Task<Status> Authenticator::authenticate_client(PeerConnection& peer,
                                                HandshakeQueue::Ticket& ticket) {
  if (tls_ == nullptr) co_return Status();
  // Nodes usually share one credential, which then has priority before its first handshake.
  handshake_queue_.add_node_tag(tls_->get_handshake_tag());
  const Status status = co_await run_tls_handshake(runtime_, *tls_, peer, &ticket);
  if (peer.is_plaintext) {
    co_return make_error(ErrorCode::permission_denied,
                         "the cluster requires TLS; pass --credential or set CIRRUSKV_CREDENTIAL");
  }
  CIRRUS_CO_RETURN_IF_ERROR(status);
  CIRRUS_CO_RETURN_IF_ERROR(check_validity(*peer.credential));
  if (peer.credential->principal.access == Access::node) {
    handshake_queue_.add_node_tag(ticket.get_tag());
  } else {
    handshake_queue_.set_client_tag(peer.credential->id, ticket.get_tag());
  }
  co_return Status();
}

Task<Error> Authenticator::wait_until_invalid(const PeerConnection& peer) {
  while (!peer.credential.has_value()) co_await sleep_forever();
  while (true) {
    CIRRUS_CO_RETURN_IF_ERROR(check_validity(*peer.credential));
    if (peer.presented_tenant.value_or(tenant_) != tenant_) {
      co_return make_error(ErrorCode::connection_failed,
                           "the credential of this process now has tenant id {:016x}", tenant_);
    }
    const std::chrono::seconds lifetime = peer.credential->expiry_time - get_wall_time();
    co_await trust_changed_.wait(std::min(lifetime, kMaxExpiryCheckInterval));
  }
}

void Authenticator::set_revoked_credentials(const std::vector<CredentialId>& ids) {
  HashSet<CredentialId> revoked_ids(ids.begin(), ids.end());
  if (revoked_ids == revoked_ids_) return;
  revoked_ids_ = std::move(revoked_ids);
  handle_trust_change();
}

void Authenticator::handle_trust_change() {
  handshake_queue_.clear_node_tags();
  trust_changed_.notify_all();
}

Status Authenticator::check_validity(const Credential& credential) const {
  const auto make_refusal = [&](std::string_view cause) {
    return make_error(ErrorCode::permission_denied, "credential {:016x} {}", credential.id, cause);
  };
  if (tls_->is_revoked(credential, revoked_ids_)) return make_refusal("has been revoked");
  if (credential.expiry_time <= get_wall_time()) return make_refusal("has expired");
  const std::vector<Fingerprint> trusted_authorities = tls_->get_authorities();
  for (const Fingerprint& authority : credential.authorities) {
    if (std::ranges::count(trusted_authorities, authority) == 0) {
      return make_refusal("is from an authority that is no longer trusted");
    }
  }
  return {};
}

Task<> Authenticator::reload_credential() {
  while (true) {
    co_await sleep_for(kReloadInterval);
    auto read = [source = tls_->get_source()] { return read_texts(source); };
    const Result<PemTexts> texts = co_await runtime_.compute_blocking_result(std::move(read));
    const Result<bool> has_changed = tls_->apply_texts(texts, revoked_ids_);
    if (!has_changed.is_ok()) {
      runtime_.log(Severity::error, "credential_not_reloaded", "{}; the previous one stays in use",
                   has_changed.get_error().message);
    } else if (*has_changed) {
      runtime_.log(Severity::info, "credential_reloaded", "{}", tls_->get_credential().to_string());
    }
    // `has_changed` is false if another transport that shares the context has reloaded it.
    const std::vector<Fingerprint> previous = std::exchange(authorities_, tls_->get_authorities());
    const uint64_t previous_tenant =
        std::exchange(tenant_, tls_->get_credential().principal.tenant);
    if (authorities_ != previous || tenant_ != previous_tenant) handle_trust_change();
    if (tenant_ != previous_tenant) tenant_changed_.notify_all();
  }
}

}  // namespace cirrus::rpc
