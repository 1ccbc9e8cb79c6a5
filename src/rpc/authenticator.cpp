#include "rpc/authenticator.h"

#include <algorithm>

#include "rpc/tls/tls_connection.h"

namespace cirrus::rpc {
namespace {

constexpr Duration kReloadInterval = 1s;

// The wall clock can step, so a long wait for an expiry is divided.
constexpr std::chrono::seconds kMaxExpiryCheckInterval = 1min;

}  // namespace

Authenticator::Authenticator(Runtime& runtime, std::shared_ptr<TlsContext> tls)
    : runtime_(runtime), tls_(std::move(tls)), tasks_(runtime.get_scheduler()) {
  if (tls_ == nullptr) return;
  authorities_ = tls_->get_authorities();
  tasks_.spawn(reload_credential());
}

Task<Status> Authenticator::authenticate_server(PeerConnection& peer) {
  const Status status = co_await authenticate(peer, false);
  if (!status.is_ok() || !peer.credential.has_value()) co_return status;
  const Status validity = check_validity(*peer.credential);
  if (validity.is_ok() && peer.credential->principal.access == Access::node) co_return Status();
  co_return make_error(ErrorCode::connection_failed, "{} has no valid node credential ({})",
                       peer.socket->get_peer_address().to_string(), peer.credential->to_string());
}

Task<Status> Authenticator::authenticate_client(PeerConnection& peer) {
  const Status status = co_await authenticate(peer, true);
  if (!status.is_ok() || !peer.credential.has_value()) co_return status;
  co_return check_validity(*peer.credential);
}

Task<Status> Authenticator::authenticate(PeerConnection& peer, bool is_server) {
  if (tls_ == nullptr) co_return Status();
  auto connection =
      std::make_unique<TlsConnection>(runtime_.get_scheduler(), *peer.socket, *tls_, is_server);
  Result<Credential> credential = co_await connection->run_handshake();
  if (!connection->is_peer_plaintext()) {
    peer.encrypted = std::move(connection);
  } else if (is_server) {
    co_return make_error(ErrorCode::permission_denied,
                         "the cluster requires TLS; pass --credential or set CIRRUSKV_CREDENTIAL");
  }
  CIRRUS_CO_RETURN_IF_ERROR(credential);
  peer.credential = *std::move(credential);
  co_return Status();
}

Task<Error> Authenticator::wait_until_invalid(const PeerConnection& peer) {
  while (!peer.credential.has_value()) co_await sleep_forever();
  while (true) {
    CIRRUS_CO_RETURN_IF_ERROR(check_validity(*peer.credential));
    const std::chrono::seconds lifetime = peer.credential->expiry_time - get_wall_time();
    co_await trust_changed_.wait(std::min(lifetime, kMaxExpiryCheckInterval));
  }
}

void Authenticator::set_revoked_credentials(const std::vector<CredentialId>& ids) {
  HashSet<CredentialId> revoked_ids(ids.begin(), ids.end());
  if (revoked_ids == revoked_ids_) return;
  revoked_ids_ = std::move(revoked_ids);
  trust_changed_.notify_all();
}

Status Authenticator::check_validity(const Credential& credential) const {
  const auto make_refusal = [&](std::string_view cause) {
    return make_error(ErrorCode::permission_denied, "credential {:016x} {}", credential.id, cause);
  };
  if (revoked_ids_.contains(credential.id)) return make_refusal("has been revoked");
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
    const Result<bool> has_changed = tls_->reload();
    if (!has_changed.is_ok()) {
      runtime_.log(Severity::error, "credential_not_reloaded", "{}; the previous one stays in use",
                   has_changed.get_error().message);
    } else if (*has_changed) {
      runtime_.log(Severity::info, "credential_reloaded", "{}", tls_->get_credential().to_string());
    }
    // `has_changed` is false if another transport that shares the context has reloaded it.
    const std::vector<Fingerprint> previous = std::exchange(authorities_, tls_->get_authorities());
    if (authorities_ != previous) trust_changed_.notify_all();
  }
}

}  // namespace cirrus::rpc
