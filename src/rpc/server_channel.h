#pragma once

#include <functional>
#include <memory>

#include "rpc/channel.h"
#include "runtime/future.h"

namespace cirrus::rpc {

class ConnectionLimiter;
class ServerChannel;

struct Handler {
  Access access = Access::node;
  bool is_stream = false;
  bool is_open_to_other_instances = false;
  bool is_long_poll = false;

  // Decodes the message from `payload` and delivers it. An error becomes the reply.
  std::function<Status(ServerChannel& channel, uint32_t call_id, BytesView payload)> deliver;

  mutable uint64_t packet_count = 0;  // See Transport::count_packets().
};

using HandlerTable = HashMap<uint32_t, Handler>;

// A request from a peer with a credential.
struct RequestOrigin {
  ServiceId service = 0;
  uint32_t message_type = 0;
  Access required_access = Access::node;
  bool is_client = false;
  CredentialId credential_id = 0;
};

using RequestFilter = std::function<Status(const RequestOrigin&)>;

struct ServiceTable {
  HashMap<ServiceId, const HandlerTable*> handlers;
  uint64_t instance_id = 0;  // See Transport::bind_to_instance().
  RestoreBinding restore;
  uint64_t public_address_hash = 0;
  RequestFilter request_filter;  // See Transport::set_request_filter().
};

// The writer's side of a stream's flow control.
struct StreamWindow {
  int64_t available_bytes = 0;
  uint32_t message_type = 0;
  uint32_t request_bytes = 0;
  bool is_cancelled = false;
  Condition changed;
};

// An accepted connection: delivers requests to services and carries their replies.
class ServerChannel final : public Channel {
 public:
  ServerChannel(Runtime& runtime, const TransportOptions& options, const ServiceTable& services,
                ConnectionLimiter& limiter, RefusalLog& refusal_log)
      : Channel(runtime, options, refusal_log), services_(services), limiter_(limiter) {}

  const Principal& get_principal() const { return principal_; }
  uint32_t get_peer_wire_version() const { return peer_wire_version_; }
  std::optional<CredentialId> get_credential_id() const { return credential_id_; }

  // The peer's address, and the id and the scope of its credential.
  std::string describe_peer() const;

  // Unique among the accepted connections of the transport, and 0 for calls within the process.
  uint64_t get_connection_id() const { return connection_id_; }

  // Whether the peer has sent its whole ClientHello. Requires: the handshake has not ended.
  bool has_client_hello() const {
    return handshake_ticket_ != nullptr && handshake_ticket_->has_requested_step();
  }

  // Whether that ClientHello has a known tag or an authority proof.
  bool has_identified_hello() const {
    return has_client_hello() && !handshake_ticket_->is_anonymous();
  }

  void register_stream(uint32_t call_id, StreamWindow& window);
  void unregister_stream(uint32_t call_id, const StreamWindow& window);

  // Counts the request that is being delivered as pending, and returns its size for end_request().
  uint32_t begin_request() {
    pending_request_bytes_ += delivered_request_bytes_;
    return delivered_request_bytes_;
  }
  void end_request(uint32_t byte_count) {
    pending_request_bytes_ -= byte_count;
    if (orphaned_bytes_ > 0) report_orphaned_requests();
  }

  size_t get_memory_bytes() const { return get_buffer_bytes() + pending_request_bytes_; }
  // Includes the handlers of the streams.
  size_t get_stream_memory_bytes() const;

  // Closes the connection later in this turn. Call it at most once.
  void evict(const Error& error) { eviction_.set_value(error); }

  // Both return when the channel closes.
  Task<> run(std::unique_ptr<Connection> socket, Authenticator& authenticator);
  Task<> run_locally(Channel& client);

 private:
  Task<> serve_peer(PeerConnection& peer, Authenticator& authenticator);
  Task<Status> admit_peer(PeerConnection& peer, Authenticator& authenticator,
                          HandshakeQueue::Ticket& ticket);
  Task<> wait_for_handshake_timeout(Connection& socket, const HandshakeQueue::Ticket& ticket);
  Task<> close_when_idle(Connection& connection);
  bool has_open_calls() const override { return pending_request_bytes_ > 0; }
  bool has_pending_replies() const override { return get_unary_request_bytes() > 0; }
  Task<Error> refuse_peer(PeerConnection& peer, Error error);
  Task<> close_when_evicted(const PeerConnection& peer);
  Status handle_frame(const Frame& frame) override;
  FrameKind send_probe(uint32_t probe_id) override {
    send_frame(FrameKind::pong, probe_id, true);
    return FrameKind::ping;
  }
  void handle_close(const Error& error) override;
  size_t get_max_input_frame_bytes() const override;
  bool should_pause_input() const override;
  void handle_partial_frame(bool is_new) override;
  void handle_buffer_growth(size_t byte_count) override;
  Status deliver_request(const Frame& frame);
  Status record_peer_instance(const Frame& frame);
  Status check_peer_instance() const;
  Status check_peer_restore(ServiceId service) const;
  Status admit_client_request(const Handler& handler, size_t payload_size);
  Status admit_client_stream(const Handler& handler);
  void report_orphaned_requests();
  size_t get_unary_request_bytes() const;
  Status update_stream_window(const Frame& frame);

  const ServiceTable& services_;
  ConnectionLimiter& limiter_;
  uint64_t connection_id_ = 0;
  Address peer_address_;  // Empty for calls within the process.
  Principal principal_;
  std::optional<CredentialId> credential_id_;
  const HandshakeQueue::Ticket* handshake_ticket_ = nullptr;  // Only during the handshake.
  Instant last_progress_report_time_;
  uint32_t peer_wire_version_ = kNewestWireVersion;
  uint64_t peer_instance_id_ = 0;
  std::optional<uint64_t> peer_restore_id_;
  bool is_client_ = false;  // Set after the hellos, unless the peer is a node.
  uint32_t delivered_message_type_ = 0;
  uint32_t delivered_request_bytes_ = 0;
  size_t pending_request_bytes_ = 0;  // Includes stream_bytes_.
  size_t stream_bytes_ = 0;
  HashMap<uint32_t, size_t> stream_bytes_by_type_;
  size_t orphaned_bytes_ = 0;  // As last reported to the limiter.
  Future<Error> eviction_;
  HashMap<uint32_t, StreamWindow*> streams_;
};

}  // namespace cirrus::rpc
