#pragma once

#include <optional>

#include "rpc/tls/openssl_objects.h"
#include "rpc/tls/tls_context.h"
#include "runtime/network.h"
#include "runtime/task_group.h"

namespace cirrus::rpc {

// TLS over another Connection. Each write_some() makes at most one write to it.
class TlsConnection final : public Connection {
 public:
  // `socket` must outlive this object.
  TlsConnection(Scheduler& scheduler, Connection& socket, const TlsContext& context,
                bool is_server);

  // Returns the peer's verified credential. A client learns that the server has rejected it only
  // from its first read, which then fails with permission_denied.
  Task<Result<Credential>> run_handshake();

  // Whether the peer's first byte was not that of a TLS record.
  bool is_peer_plaintext() const { return is_peer_plaintext_.value_or(false); }

  Result<size_t> read_some(std::span<char> buffer) override;
  Result<size_t> write_some(BytesView bytes) override;
  Address get_peer_address() const override { return socket_.get_peer_address(); }

 private:
  static const BIO_METHOD* get_socket_method();
  static int read_ciphertext(BIO* bio, char* data, size_t size, size_t* read_size);
  static int queue_ciphertext(BIO* bio, const char* data, size_t size, size_t* written_size);

  // Records the failure of an OpenSSL call that returned `result`, unless it only lacks input.
  void record_failure(int result);
  Error describe_protocol_error();

  // Reads from the socket if all earlier ciphertext is consumed. Returns whether there is any.
  bool fill_input();
  Task<> resume_input_in_next_turn();
  void flush_ciphertext();
  Task<> forward_readability();
  Task<> flush_when_writable();

  Connection& socket_;
  Owned<SSL> session_;
  Bytes input_;
  BytesView unread_input_;
  bool was_input_full_ = false;
  bool is_input_paused_ = false;
  Bytes ciphertext_;
  size_t sent_byte_count_ = 0;
  uint64_t byte_count_since_key_update_ = 0;
  std::optional<bool> is_peer_plaintext_;
  std::optional<Error> error_;
  TaskGroup tasks_;
};

}  // namespace cirrus::rpc
