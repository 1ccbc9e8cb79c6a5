#include "rpc/tls/tls_connection.h"

#include <openssl/err.h>

#include <algorithm>
#include <bit>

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

}  // namespace

TlsConnection::TlsConnection(Scheduler& scheduler, Connection& socket, Owned<SSL> session)
    : socket_(socket), session_(std::move(session)), tasks_(scheduler) {
  input_ = read_memory(*SSL_get_rbio(session_.get()));
  const size_t unread_size = input_.size();
  input_.resize(std::bit_ceil(std::max(unread_size, kInitialInputBytes)));
  unread_input_ = {input_.data(), unread_size};
  BIO* bio = BIO_new(get_socket_method());
  CIRRUS_ASSERT(bio != nullptr, "{}", take_openssl_error());
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_.get(), bio, bio);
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
  if (result != 1) error_ = describe_tls_error(*session_, get_peer_address());
  byte_count_since_key_update_ += size;
  flush_ciphertext();
  if (error_.has_value()) return *error_;
  return size;
}

void TlsConnection::release_empty_buffers() {
  if (ciphertext_.empty()) Bytes().swap(ciphertext_);
  if (!unread_input_.empty() || input_.size() == kInitialInputBytes) return;
  unread_input_ = {};
  Bytes(kInitialInputBytes, '\0').swap(input_);
}

// SSL_want_read() is no substitute: it is also true after a fatal error in a handshake read.
void TlsConnection::record_failure(int result) {
  if (error_.has_value() || SSL_get_error(session_.get(), result) == SSL_ERROR_WANT_READ) return;
  error_ = describe_tls_error(*session_, get_peer_address());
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
