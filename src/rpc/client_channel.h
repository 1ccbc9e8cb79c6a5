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
  handshaking,   // It ends after silence_timeout, unless the peer has queued the handshake.
  established,
};

// The connection on which this process sends requests to one address.
class ClientChannel final : public Channel {
 public:
  // `is_node` says whether this process is a node.
  ClientChannel(Runtime& runtime, const TransportOptions& options, bool is_node,
                RestoreBinding& restore)
      : Channel(runtime, options), is_node_(is_node), restore_(restore) {}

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
  FrameKind send_probe(uint32_t probe_id) override {
    send_frame(FrameKind::ping, probe_id);
    return FrameKind::pong;
  }
  Task<> close_when_idle();
  Task<> close_on_address_change(Address address, Address resolved_address);
  bool has_open_calls() const override { return !calls_.empty(); }
  Status handle_frame(const Frame& frame) override;
  void handle_close(const Error& error) override;

  bool is_node_;
  RestoreBinding& restore_;
  std::optional<uint64_t> server_restore_id_;
  uint32_t server_wire_version_ = kNewestWireVersion;
  HashMap<uint32_t, PendingCall*> calls_;
  uint32_t last_call_id_ = 0;
  size_t monitored_call_count_ = 0;
  bool is_frame_due_ = false;  // No frame has arrived since the latest expect_frame().
  ConnectionState state_ = ConnectionState::disconnected;  // close() does not change it.
  std::optional<Credential> server_credential_;
  bool was_handshake_aborted_ = false;
  Condition monitoring_needed_;
};

}  // namespace cirrus::rpc
