#include "rpc/tls/tls_connection.h"

#include <openssl/err.h>

#include <algorithm>
#include <array>

#include "rpc/tls/certificate.h"

namespace cirrus::rpc {
namespace {

// Bounds the ciphertext that waits for the socket.
constexpr size_t kMaxWriteBytes = 256 * kKibibyte;
constexpr size_t kMaxRetainedBufferBytes = 2 * kMaxWriteBytes;

// The input buffer grows with the traffic, because most of a server's connections are idle.
constexpr size_t kInitialInputBytes = 2 * kKibibyte;
constexpr size_t kMaxInputBytes = 256 * kKibibyte;

// Below the amount of data that is safe under one AES-GCM key.
constexpr uint64_t kBytesPerKey = 64 * kGibibyte;

// Other alerts, such as bad_record_mac and internal_error, concern one connection only.
bool is_certificate_alert(unsigned long error) {
  constexpr std::array kAlerts{SSL_AD_BAD_CERTIFICATE,     SSL_AD_UNSUPPORTED_CERTIFICATE,
                               SSL_AD_CERTIFICATE_REVOKED, SSL_AD_CERTIFICATE_EXPIRED,
                               SSL_AD_CERTIFICATE_UNKNOWN, SSL_AD_CERTIFICATE_REQUIRED,
                               SSL_AD_UNKNOWN_CA,          SSL_AD_DECRYPT_ERROR};
  return ERR_GET_LIB(error) == ERR_LIB_SSL &&
         std::ranges::count(kAlerts, ERR_GET_REASON(error) - SSL_AD_REASON_OFFSET) > 0;
}

}  // namespace

TlsConnection::TlsConnection(Scheduler& scheduler, Connection& socket, const TlsContext& context,
                             bool is_server)
    : socket_(socket),
      session_(SSL_new(context.get_openssl_context().get())),
      input_(kInitialInputBytes, '\0'),
      tasks_(scheduler) {
  BIO* bio = BIO_new(get_socket_method());
  CIRRUS_ASSERT(session_ != nullptr && bio != nullptr, "{}", take_openssl_error());
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_.get(), bio, bio);
  is_server ? SSL_set_accept_state(session_.get()) : SSL_set_connect_state(session_.get());
  tasks_.spawn(forward_readability());
  tasks_.spawn(flush_when_writable());
}

const BIO_METHOD* TlsConnection::get_socket_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "connection");
    BIO_meth_set_read_ex(method, read_ciphertext);
    BIO_meth_set_write_ex(method, queue_ciphertext);
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return method;
  }();
  return kMethod;
}

int TlsConnection::read_ciphertext(BIO* bio, char* data, size_t size, size_t* read_size) {
  auto& connection = *static_cast<TlsConnection*>(BIO_get_data(bio));
  BIO_clear_retry_flags(bio);
  if (!connection.fill_input()) {
    BIO_set_retry_read(bio);
    return 0;
  }
  *read_size = connection.unread_input_.copy(data, size);
  connection.unread_input_.remove_prefix(*read_size);
  return 1;
}

bool TlsConnection::fill_input() {
  if (!unread_input_.empty()) return true;
  if (is_input_paused_) return false;
  if (was_input_full_ && input_.size() < kMaxInputBytes) input_.resize(2 * input_.size());
  const Result<size_t> received = socket_.read_some(input_);
  if (!received.is_ok()) error_ = received.get_error();
  was_input_full_ = received.is_ok() && *received == input_.size();
  if (!received.is_ok() || *received == 0) return false;
  if (!is_peer_plaintext_.has_value()) {
    is_peer_plaintext_ = input_[0] != SSL3_RT_HANDSHAKE && input_[0] != SSL3_RT_ALERT;
  }
  unread_input_ = {input_.data(), *received};
  // OpenSSL reads on until it has plaintext, so a peer that kept the socket full of key updates or
  // padding would otherwise never let the turn end.
  is_input_paused_ = *received == kMaxInputBytes;
  if (is_input_paused_) tasks_.spawn(resume_input_in_next_turn());
  return true;
}

Task<> TlsConnection::resume_input_in_next_turn() {
  co_await wait_for_phase(TurnPhase::next_turn);
  is_input_paused_ = false;
  readable.notify_all();
}

int TlsConnection::queue_ciphertext(BIO* bio, const char* data, size_t size, size_t* written_size) {
  static_cast<TlsConnection*>(BIO_get_data(bio))->ciphertext_.append(data, size);
  *written_size = size;
  return 1;
}

Task<Result<Credential>> TlsConnection::run_handshake() {
  while (true) {
    ERR_clear_error();
    const int result = SSL_do_handshake(session_.get());
    if (result != 1) record_failure(result);
    // A plaintext peer cannot read an alert, so the caller tells it in its own protocol.
    if (is_peer_plaintext()) {
      ciphertext_.clear();
      co_return make_error(ErrorCode::permission_denied, "{} does not use TLS",
                           get_peer_address().to_string());
    }
    flush_ciphertext();
    if (error_.has_value()) co_return *error_;
    if (result == 1) co_return read_peer_credential(*session_);
    co_await readable.wait();
  }
}

Result<size_t> TlsConnection::read_some(std::span<char> buffer) {
  size_t total_size = 0;
  // A call that finds no input still sets up and frees a record buffer, so it is avoided.
  while (total_size < buffer.size() && !error_.has_value() &&
         (SSL_pending(session_.get()) > 0 || fill_input())) {
    // The application may share this thread's error queue, and may have left an entry in it.
    if (ERR_peek_error() != 0) ERR_clear_error();
    size_t size = 0;
    const int result =
        SSL_read_ex(session_.get(), &buffer[total_size], buffer.size() - total_size, &size);
    if (result != 1) {
      record_failure(result);
      break;
    }
    total_size += size;
  }
  if (total_size == 0 && error_.has_value()) return *error_;
  return total_size;
}

Result<size_t> TlsConnection::write_some(BytesView bytes) {
  flush_ciphertext();
  if (error_.has_value()) return *error_;
  if (!ciphertext_.empty() || bytes.empty()) return size_t{0};
  if (byte_count_since_key_update_ >= kBytesPerKey) {
    SSL_key_update(session_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    byte_count_since_key_update_ = 0;
  }
  size_t size = 0;
  const int result =
      SSL_write_ex(session_.get(), bytes.data(), std::min(bytes.size(), kMaxWriteBytes), &size);
  if (result != 1) error_ = describe_protocol_error();
  byte_count_since_key_update_ += size;
  flush_ciphertext();
  if (error_.has_value()) return *error_;
  return size;
}

// SSL_want_read() is no substitute: it is also true after a fatal error in a handshake read.
void TlsConnection::record_failure(int result) {
  if (error_.has_value() || SSL_get_error(session_.get(), result) == SSL_ERROR_WANT_READ) return;
  error_ = describe_protocol_error();
}

// Only a rejection of this process's credential, or a foreign authority, is permanent. A server
// whose certificate has expired counts as down, so that clients use another one.
Error TlsConnection::describe_protocol_error() {
  const std::string peer = get_peer_address().to_string();
  const bool is_rejection = is_certificate_alert(ERR_peek_error());
  const std::string reason = take_openssl_error();
  const long verification = SSL_get_verify_result(session_.get());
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

void TlsConnection::flush_ciphertext() {
  while (sent_byte_count_ < ciphertext_.size()) {
    const auto written = socket_.write_some(BytesView(ciphertext_).substr(sent_byte_count_));
    if (!written.is_ok() && !error_.has_value()) error_ = written.get_error();
    if (!written.is_ok() || *written == 0) return;
    sent_byte_count_ += *written;
  }
  ciphertext_.clear();
  sent_byte_count_ = 0;
  if (ciphertext_.capacity() > kMaxRetainedBufferBytes) ciphertext_.shrink_to_fit();
}

Task<> TlsConnection::forward_readability() {
  while (true) {
    readable.notify_all();
    co_await socket_.readable.wait();
  }
}

Task<> TlsConnection::flush_when_writable() {
  while (true) {
    flush_ciphertext();
    if (ciphertext_.empty() || error_.has_value()) writable.notify_all();
    co_await socket_.writable.wait();
  }
}

}  // namespace cirrus::rpc
