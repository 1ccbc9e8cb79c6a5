#include "rpc/tls/tls_handshake.h"

#include <openssl/err.h>

#include <algorithm>
#include <array>

#include "rpc/socket_writes.h"
#include "rpc/tls/certificate.h"
#include "rpc/tls/handshake_records.h"
#include "rpc/tls/tls_connection.h"

namespace cirrus::rpc {
namespace {

// Belongs to a worker during run_step(), and to the event loop at all other times.
struct HandshakeState {
  std::shared_ptr<SSL_CTX> context;
  Address peer_address;
  bool is_server = false;

  Owned<SSL> session;  // Null before the first step, so a queued handshake holds little memory.
  Bytes input;
  Bytes output;
  std::optional<Result<Credential>> outcome;
};

// Other alerts, such as bad_record_mac and internal_error, concern one connection only.
bool is_certificate_alert(unsigned long error) {
  constexpr std::array kAlerts{SSL_AD_BAD_CERTIFICATE,     SSL_AD_UNSUPPORTED_CERTIFICATE,
                               SSL_AD_CERTIFICATE_REVOKED, SSL_AD_CERTIFICATE_EXPIRED,
                               SSL_AD_CERTIFICATE_UNKNOWN, SSL_AD_CERTIFICATE_REQUIRED,
                               SSL_AD_UNKNOWN_CA,          SSL_AD_DECRYPT_ERROR};
  return ERR_GET_LIB(error) == ERR_LIB_SSL &&
         std::ranges::count(kAlerts, ERR_GET_REASON(error) - SSL_AD_REASON_OFFSET) > 0;
}

Owned<SSL> create_session(SSL_CTX& context, bool is_server) {
  Owned<SSL> session(SSL_new(&context));
  BIO* input = BIO_new(BIO_s_mem());
  BIO* output = BIO_new(BIO_s_mem());
  CIRRUS_ASSERT(session != nullptr && input != nullptr && output != nullptr, "{}",
                take_openssl_error());
  SSL_set_bio(session.get(), input, output);
  is_server ? SSL_set_accept_state(session.get()) : SSL_set_connect_state(session.get());
  return session;
}

// Consumes `state.input` and sets `state.output`, and after the last step `state.outcome`.
void run_step(HandshakeState& state) {
  if (state.session == nullptr) state.session = create_session(*state.context, state.is_server);
  SSL& session = *state.session;
  BIO_write(SSL_get_rbio(&session), state.input.data(), static_cast<int>(state.input.size()));
  state.input.clear();
  ERR_clear_error();
  const int result = SSL_do_handshake(&session);
  if (result == 1) {
    state.outcome = read_peer_credential(session);
  } else if (SSL_get_error(&session, result) != SSL_ERROR_WANT_READ) {
    state.outcome = describe_tls_error(session, state.peer_address);
  }
  state.output = read_memory(*SSL_get_wbio(&session));
}

Result<size_t> read_input(PeerConnection& peer, HandshakeState& state) {
  std::array<char, 4 * kKibibyte> buffer;
  Result<size_t> size = peer.socket->read_some(buffer);
  CIRRUS_RETURN_IF_ERROR(size);
  peer.has_handshake_input |= *size > 0;
  state.input.append(buffer.data(), *size);
  return size;
}

Task<Status> receive_first_record(PeerConnection& peer, HandshakeState& state) {
  while (true) {
    const Result<size_t> size = read_input(peer, state);
    CIRRUS_CO_RETURN_IF_ERROR(size);
    while (!state.is_server && state.input.starts_with(kKeepaliveRecord)) {
      state.input.erase(0, kKeepaliveRecord.size());
    }
    peer.is_plaintext = is_plaintext(state.input);
    if (peer.is_plaintext) {
      co_return make_error(ErrorCode::permission_denied, "{} does not use TLS",
                           state.peer_address.to_string());
    }
    if (has_complete_record(state.input)) co_return Status();
    if (*size == 0) co_await peer.socket->readable.wait();
  }
}

Task<Status> receive_more_input(PeerConnection& peer, HandshakeState& state) {
  while (true) {
    const Result<size_t> size = read_input(peer, state);
    CIRRUS_CO_RETURN_IF_ERROR(size);
    if (*size > 0) co_return Status();
    co_await peer.socket->readable.wait();
  }
}

Task<Status> answer_input(Runtime& runtime, PeerConnection& peer,
                          std::shared_ptr<HandshakeState> state, HandshakeQueue::Ticket* ticket) {
  if (ticket != nullptr) {
    const Status admitted = co_await ticket->begin_step();
    CIRRUS_CO_RETURN_IF_ERROR(admitted);
    // No work is spent on a client that has left while its ClientHello was queued.
    if (state->session == nullptr) CIRRUS_CO_RETURN_IF_ERROR(read_input(peer, *state));
  }
  peer.is_handshake_computing = true;
  co_await runtime.run_in_worker([state] { run_step(*state); });
  peer.is_handshake_computing = false;
  if (ticket != nullptr) ticket->end_step();
  const Status sent = co_await write_all(*peer.socket, std::move(state->output));
  if (state->outcome.has_value()) CIRRUS_CO_RETURN_IF_ERROR(*state->outcome);
  co_return sent;
}

}  // namespace

Task<Status> run_tls_handshake(Runtime& runtime, const TlsContext& context, PeerConnection& peer,
                               HandshakeQueue::Ticket* ticket) {
  const auto state = std::make_shared<HandshakeState>(
      context.get_openssl_context(), peer.socket->get_peer_address(), ticket != nullptr);
  Status status;
  if (!state->is_server) status = co_await answer_input(runtime, peer, state, ticket);
  if (status.is_ok()) status = co_await receive_first_record(peer, *state);
  if (state->is_server) {
    ticket->set_origin(find_handshake_tag(state->input), state->peer_address.host,
                       has_authority_proof(state->input, context.get_authorities()));
  }
  while (status.is_ok()) {
    status = co_await answer_input(runtime, peer, state, ticket);
    if (!status.is_ok() || state->outcome.has_value()) break;
    status = co_await receive_more_input(peer, *state);
  }
  CIRRUS_CO_RETURN_IF_ERROR(status);
  peer.credential = **std::move(state->outcome);
  peer.encrypted = std::make_unique<TlsConnection>(runtime.get_scheduler(), *peer.socket,
                                                   std::move(state->session));
  co_return Status();
}

// Only a rejection of this process's credential, or a foreign authority, is permanent. A server
// whose certificate has expired counts as down, so that clients use another one.
Error describe_tls_error(const SSL& session, const Address& peer_address) {
  const std::string peer = peer_address.to_string();
  const bool is_rejection = is_certificate_alert(ERR_peek_error());
  const std::string reason = take_openssl_error();
  const long verification = SSL_get_verify_result(&session);
  if (verification == X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY) {
    return make_error(ErrorCode::permission_denied,
                      "the certificate of {} is from an authority that this process does not "
                      "trust; check that the credential belongs to this cluster",
                      peer);
  }
  if (verification != X509_V_OK) {
    return make_error(ErrorCode::connection_failed, "the certificate of {} is invalid: {}", peer,
                      X509_verify_cert_error_string(verification));
  }
  if (is_rejection) {
    return make_error(ErrorCode::permission_denied, "{} rejected this process's credential: {}",
                      peer, reason);
  }
  return make_error(ErrorCode::connection_failed, "TLS with {} failed: {}", peer, reason);
}

}  // namespace cirrus::rpc
