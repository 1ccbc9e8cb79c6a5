#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <functional>
#include <memory>
#include <optional>

#include "base/hash_map.h"
#include "rpc/authenticator.h"
#include "rpc/frame.h"
#include "rpc/refusal_log.h"
#include "runtime/runtime.h"

namespace cirrus::rpc {

class HandshakeGate;

// Sees the frames of one channel, a local one too, in the turn that queues or handles them.
class FrameObserver {
 public:
  virtual ~FrameObserver() = default;
  virtual void observe_sent(const Frame& frame) = 0;
  virtual void observe_received(const Frame& frame) = 0;
};

// Bounds what peers other than nodes can make a server hold.
struct ClientLimits {
  // Connections that have not finished their TLS handshake and hello.
  size_t max_handshake_count = 16'384;
  size_t max_connection_count = 32'768;

  // The unanswered requests, and apart from them the open streams, of one connection. Each counts
  // with its size plus kRequestOverheadBytes. Streams last, so they must not exclude requests.
  size_t max_pending_request_bytes = 64 * kMebibyte;
  size_t max_stream_bytes = 64 * kMebibyte;

  // The pending requests and the buffers of all connections.
  size_t max_memory_bytes = 512 * kMebibyte;

  // The memory reservations of one tenant. It is below the capacity of a commit proxy's queue, so
  // that large commits wait in their clients. A commit expires within `reservation_timeout`.
  size_t max_tenant_reserved_bytes = 24 * kMebibyte;
  Duration reservation_timeout = 5s;
};

// An estimate of the handler's state for one pending request.
inline constexpr size_t kRequestOverheadBytes = kKibibyte;

// See Transport::bind_to_restore().
struct RestoreBinding {
  std::optional<uint64_t> id;
  Condition other_restore_found;

  bool excludes(std::optional<uint64_t> peer_id) const {
    return id.has_value() && peer_id.has_value() && id != peer_id;
  }
};

struct TransportOptions {
  std::string cluster_id;

  // Whether a client refuses servers below kOldestNodeWireVersion, as a node always does.
  bool requires_current_servers = false;

  // A connection with a monitored call or an unanswered frame is pinged after a fifth of this
  // silence. After all of it, also during connection set-up, the calls fail and the connection
  // closes. See ClientChannel for the exception.
  Duration silence_timeout = 1500ms;

  // A client closes a connection that has had no call for between one and two times this duration.
  // Connections between nodes stay open.
  Duration idle_timeout = 30s;

  // A client reserves memory on the node before it sends a commit of this size.
  size_t min_reserved_request_bytes = 128 * kKibibyte;

  // The largest frame payload: between nodes, and from a peer with less than node access.
  size_t max_frame_bytes = 128 * kMebibyte;
  size_t max_client_frame_bytes = 32 * kMebibyte;

  // A server stops reading from a peer that leaves this many reply bytes unread.
  size_t max_unsent_bytes = 16 * kMebibyte;

  // A stream's writer may be this many bytes, plus one item, ahead of its reader.
  size_t stream_window_bytes = 2 * kMebibyte;

  ClientLimits client_limits;

  // If set, every connection uses mutual TLS. Otherwise every peer has node access.
  std::shared_ptr<TlsContext> tls;

  // If set, outgoing TLS connections wait there with this rank. The clients of one event loop
  // share a gate.
  std::shared_ptr<HandshakeGate> handshake_gate;
  uint64_t handshake_rank = 0;

  // Encoded fields to append to every struct that is sent, which imitates a later software version.
  Bytes extra_fields;
  // What the hellos announce. A lower number imitates an earlier software version.
  uint32_t newest_wire_version = kNewestWireVersion;

  // If set, called once for each channel.
  std::function<std::unique_ptr<FrameObserver>()> make_frame_observer;
};

// Frames over one connection. Requests flow in one direction only, from a ClientChannel to a
// ServerChannel, so backpressure on replies cannot deadlock. All frames that a turn produces
// leave in one write.
class Channel : public boost::intrusive_ref_counter<Channel, boost::thread_unsafe_counter> {
 public:
  Channel(Runtime& runtime, const TransportOptions& options, RefusalLog& refusal_log);
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;
  virtual ~Channel() = default;

  // Queues a frame whose payload is `parts`, and returns the payload size. A closed channel
  // discards it.
  template <typename... Parts>
  size_t send_frame(FrameKind kind, uint32_t call_id, const Parts&... parts) {
    if (is_closed()) return 0;
    const size_t frame_offset = begin_frame(output_);
    Writer writer(output_, options_.extra_fields);
    (write_part(writer, parts), ...);
    return finish_frame(frame_offset, kind, call_id);
  }

  // The same, but the frame may wait until `deadline` to share a write with the replies that are
  // still pending on this channel.
  void send_frame_by(Instant deadline, FrameKind kind, uint32_t call_id, const auto& payload) {
    deadline = std::min(deadline, output_deadline_);
    send_frame(kind, call_id, payload);
    output_deadline_ = deadline;
  }

  bool is_closed() const { return close_error_.has_value(); }
  const std::optional<Error>& get_close_error() const { return close_error_; }
  void close(const Error& error);
  Task<> wait_until_closed();

  // Requires: no frame is being dispatched.
  void release_empty_buffers();

  size_t get_unsent_byte_count() const { return output_.size() - sent_byte_count_; }
  uint64_t get_transferred_byte_count() const { return transferred_byte_count_; }

 protected:
  // Returns the peer's hello. On success the channel is open for transfer().
  Task<Result<Hello>> exchange_hellos(Connection& connection, Hello own_hello);

  // Reads and writes frames until the connection fails or the peer's credential becomes invalid.
  Task<> transfer(const PeerConnection& peer, Authenticator& authenticator);

  // Returns in a turn in which no call is open and no frame has been sent for `timeout`.
  Task<> wait_until_idle(Duration timeout);

  // Tells the peer why the connection ends, if the socket accepts the bytes at once.
  void refuse_input(Connection& connection, const Error& error);
  void log_refusal(const Connection& connection, const Error& error);

  // Hands frames to `peer` in this process, without a socket.
  Task<> transfer_locally(Channel& peer);

  // An error closes the channel.
  virtual Status handle_frame(const Frame& frame) = 0;
  virtual void handle_close(const Error& error) = 0;
  // Requests an empty frame with the call id `probe_id`, and returns its kind.
  virtual FrameKind send_probe(uint32_t probe_id) = 0;
  virtual bool has_open_calls() const = 0;
  virtual bool has_pending_replies() const { return false; }
  virtual size_t get_max_input_frame_bytes() const { return options_.max_frame_bytes; }
  virtual bool should_pause_input() const { return false; }
  // Called after each read that ends within a frame. `is_new` says that it has begun that frame.
  virtual void handle_partial_frame(bool /*is_new*/) {}
  virtual void handle_buffer_growth(size_t /*byte_count*/) {}

  // Keeps all later frames but pings unsent until resume_output().
  void suspend_output() { suspended_frames_.emplace(); }
  void resume_output();
  bool is_output_suspended() const { return suspended_frames_.has_value(); }
  // Discards the requests that wait for resume_output(), or else for transfer().
  void discard_waiting_requests();

  // Frees the buffers of a closed channel, which its ReplyHandles may keep alive.
  void discard_buffers();

  size_t get_buffer_bytes() const {
    return input_.size() + output_.capacity() +
           (encrypted_ != nullptr ? encrypted_->get_buffer_bytes() : 0);
  }

  Runtime& runtime_;
  const TransportOptions& options_;
  // Set whenever the peer sends bytes or drains a full socket buffer.
  bool has_peer_progressed_ = false;
  // If set, its buffers count as the channel's.
  EncryptedConnection* encrypted_ = nullptr;

 private:
  static void write_part(Writer& writer, const RequestHeader& header) {
    writer.write_fixed(header);
  }
  static void write_part(Writer& writer, const auto& part) { writer.write(part); }

  size_t finish_frame(size_t frame_offset, FrameKind kind, uint32_t call_id);
  Task<> read_frames(Connection& connection);
  Task<> write_frames(Connection& connection);
  bool should_defer_output() const;
  Task<> close_on_corrupt_frame_size(const PeerConnection& peer);
  Result<size_t> read_input(Connection& connection);
  Result<size_t> dispatch_frames(BytesView input);
  Result<Hello> decode_hello(const Frame& frame, const Address& peer_address) const;
  void count_transfer(size_t byte_count);
  void consume_input(size_t byte_count);
  void shrink_input();
  void report_buffer_growth();
  Task<> close_when_invalid(const PeerConnection& peer, Authenticator& authenticator);

  RefusalLog& refusal_log_;
  std::unique_ptr<FrameObserver> observer_;
  Bytes input_;
  size_t input_size_ = 0;
  bool has_consumed_input_ = false;
  Instant last_large_input_time_;
  Bytes output_;
  Instant output_deadline_ = Instant::max();  // The earliest one of the frames in output_.
  size_t sent_byte_count_ = 0;
  uint64_t transferred_byte_count_ = 0;  // In both directions.
  bool has_recent_output_ = false;
  std::optional<Bytes> suspended_frames_;
  size_t reported_buffer_bytes_ = 0;
  std::optional<Error> close_error_;
  Condition has_incomplete_frame_;
  Condition has_output_;
  Condition output_drained_;
  Condition closed_;
};

}  // namespace cirrus::rpc
