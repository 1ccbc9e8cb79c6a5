#pragma once

#include <memory>

#include "rpc/channel.h"

namespace cirrus::rpc {

class ClientChannel;

// Whether `error` is one with which a peer refuses a connection.
bool is_refusal(const Error& error);

Error make_restore_change_error();

// The caller's side of one request or stream.
class PendingCall {
 public:
  PendingCall() = default;
  PendingCall(const PendingCall&) = delete;
  PendingCall& operator=(const PendingCall&) = delete;
  virtual ~PendingCall();

  // Returns whether the call is complete.
  virtual bool handle_reply(BytesView payload) = 0;
  virtual void handle_failure(const Error& error) = 0;

 protected:
  // Has no effect once the call is complete.
  void send_control_frame(FrameKind kind, uint32_t value);

 private:
  friend class ClientChannel;

  ClientChannel* channel_ = nullptr;
  uint32_t call_id_ = 0;
  bool is_monitored_ = false;
  bool is_refusal_masked_ = false;
};

enum class ConnectionState : uint8_t {
  disconnected,  // Also while the peer's machine has not accepted the connection.
  // Also during a stall. Calls fail after silence_timeout, unless the peer has queued the
  // handshake.
  handshaking,
  established,
};

// The connection on which this process sends requests to one address.
//
// A server whose machine acknowledges the bytes, but which does not answer, may only be overloaded.
// New TLS handshakes of all its clients would keep it so. A client therefore treats such a silence
// as a stall: the calls fail, but the connection stays open, and new requests wait for the server's
// next frame as they would for a handshake.
class ClientChannel final : public Channel {
 public:
  // The connection closes after this many silence timeouts, because a TCP proxy acknowledges the
  // bytes for a dead server too. The second limit applies after a late answer.
  static constexpr int kMaxSilenceTimeoutCount = 3;
  static constexpr int kMaxSlowServerTimeoutCount = 20;

  // `is_node` says whether this process is a node.
  ClientChannel(Runtime& runtime, const TransportOptions& options, bool is_node,
                RestoreBinding& restore, RefusalLog& refusal_log)
      : Channel(runtime, options, refusal_log), is_node_(is_node), restore_(restore) {}

  // Returns the call id to put in the request frame. With `is_refusal_masked`, a refusal of the
  // connection fails `call` with request_not_sent.
  uint32_t register_call(PendingCall& call, bool is_monitored, bool is_refusal_masked);
  void unregister_call(PendingCall& call);

  // Call it for each frame sent. The channel closes unless some frame arrives in time.
  void expect_frame() {
    if (!std::exchange(is_frame_due_, true)) monitoring_needed_.notify_all();
  }

  ConnectionState get_state() const { return is_closed() ? ConnectionState::disconnected : state_; }

  // Empty before the handshake, without TLS, and within one process.
  const std::optional<Credential>& get_server_credential() const { return server_credential_; }

  // Requires: the connection is established.
  uint32_t get_server_wire_version() const { return server_wire_version_; }

  std::optional<uint64_t> get_server_restore_id() const { return server_restore_id_; }
  bool is_server_of_other_restore() const {
    return !is_closed() && restore_.excludes(server_restore_id_);
  }

  // Whether the closed channel has reached a server that had no capacity for it.
  bool was_shed() const;

  // Both return when the channel closes.
  Task<> run(Address address, Authenticator& authenticator);
  Task<> run_locally(Channel& server);

 private:
  Task<> connect_and_transfer(Address address, PeerConnection& peer, Authenticator& authenticator);
  Task<> monitor_silence(Address address, PeerConnection& peer);
  Task<> wait_for_silence(PeerConnection& peer);
  bool can_stall(const PeerConnection& peer) const;
  void stall_connection(const Error& error);
  void fail_calls(const Error& error);
  FrameKind send_probe(uint32_t probe_id) override {
    send_frame(FrameKind::ping, probe_id);
    return FrameKind::pong;
  }
  Task<> close_when_idle();
  Task<> close_on_address_change(Address address, Address resolved_address);
  bool has_open_calls() const override { return !calls_.empty(); }
  Status handle_frame(const Frame& frame) override;
  void handle_close(const Error& error) override { fail_calls(error); }

  bool is_node_;
  RestoreBinding& restore_;
  std::optional<uint64_t> server_restore_id_;
  uint32_t server_wire_version_ = kNewestWireVersion;
  HashMap<uint32_t, PendingCall*> calls_;
  uint32_t last_call_id_ = 0;
  size_t monitored_call_count_ = 0;
  bool is_frame_due_ = false;      // No frame has arrived since the latest expect_frame().
  int silence_timeout_count_ = 0;  // Since the last progress of the server.
  Instant slowness_expiry_ = Instant::min();  // Until then the server is known to be slow.
  ConnectionState state_ = ConnectionState::disconnected;  // close() does not change it.
  std::optional<Credential> server_credential_;
  bool was_handshake_aborted_ = false;
  Condition monitoring_needed_;
};

}  // namespace cirrus::rpc
