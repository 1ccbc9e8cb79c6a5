#include "rpc/server_channel.h"

#include <array>

#include "base/probe.h"
#include "rpc/connection_limiter.h"
#include "rpc/tls/credential.h"
#include "rpc/tls/handshake_records.h"
#include "rpc/wire_compatibility.h"
#include "runtime/combinators.h"

namespace cirrus::rpc {
namespace {

// The coroutine frames of a stream's handler, in addition to kRequestOverheadBytes. They count
// towards max_memory_bytes, but not towards the limits of one connection.
constexpr size_t kStreamHandlerBytes = 3 * kKibibyte / 2;

// Closing a socket with unread input resets it, and the peer might then miss a refusal.
Task<> discard_input(Connection& socket) {
  constexpr size_t kMaxDiscardedBytes = 64 * kKibibyte;
  std::array<char, 1024> buffer{};
  for (size_t total_size = 0; total_size < kMaxDiscardedBytes;) {
    const Result<size_t> size = socket.read_some(buffer);
    if (!size.is_ok()) co_return;
    if (*size == 0) co_await socket.readable.wait();
    total_size += *size;
  }
}

// Closes `channel` once it has had unsent output and has transferred no byte for `timeout`.
Task<> close_when_output_stalls(Channel& channel, Duration timeout) {
  for (bool is_stalled = false; !is_stalled;) {
    const bool had_unsent_output = channel.get_unsent_byte_count() > 0;
    const uint64_t initial_byte_count = channel.get_transferred_byte_count();
    co_await sleep_for(timeout);
    is_stalled = had_unsent_output && channel.get_transferred_byte_count() == initial_byte_count;
  }
  channel.close(make_error(ErrorCode::connection_failed, "the client has read no reply for {} s",
                           to_seconds(timeout)));
}

}  // namespace

void ServerChannel::register_stream(uint32_t call_id, StreamWindow& window) {
  window.available_bytes =
      static_cast<int64_t>(std::max<size_t>(options_.stream_window_bytes, 2 * kCreditBytes));
  window.request_bytes = delivered_request_bytes_;
  window.message_type = delivered_message_type_;
  stream_bytes_ += window.request_bytes;
  stream_bytes_by_type_[window.message_type] += window.request_bytes;
  streams_[call_id] = &window;
  pending_request_bytes_ += kStreamHandlerBytes;
  if (is_client_) limiter_.record_allocation(kStreamHandlerBytes);
  if (is_client_) limiter_.add_stream(window.request_bytes + kStreamHandlerBytes);
}

void ServerChannel::unregister_stream(uint32_t call_id, const StreamWindow& window) {
  stream_bytes_ -= window.request_bytes;
  stream_bytes_by_type_[window.message_type] -= window.request_bytes;
  if (is_client_) limiter_.remove_stream(window.request_bytes + kStreamHandlerBytes);
  streams_.erase(call_id);
  pending_request_bytes_ -= kStreamHandlerBytes;
}

Task<> ServerChannel::run(std::unique_ptr<Connection> socket, Authenticator& authenticator) {
  PeerConnection peer{std::move(socket)};
  peer_address_ = peer.socket->get_peer_address();
  connection_id_ = limiter_.begin_handshake(*this, peer_address_.host);
  co_await race(serve_peer(peer, authenticator), close_when_evicted(peer));
  limiter_.remove_connection(connection_id_, principal_);
  discard_buffers();
  if (is_client_) report_orphaned_requests();
}

std::string ServerChannel::describe_peer() const {
  if (peer_address_.host.empty()) return "this process";
  if (!credential_id_.has_value()) return peer_address_.to_string() + " without a credential";
  return fmt::format("{} with {} credential {:016x}", peer_address_.to_string(),
                     get_scope_name(principal_), *credential_id_);
}

// Streams end with their connection, but a role may hold a request much longer.
void ServerChannel::report_orphaned_requests() {
  const size_t previous_bytes = std::exchange(orphaned_bytes_, get_unary_request_bytes());
  limiter_.update_orphaned_bytes(principal_, previous_bytes, orphaned_bytes_);
}

size_t ServerChannel::get_unary_request_bytes() const {
  return pending_request_bytes_ - get_stream_memory_bytes();
}

size_t ServerChannel::get_stream_memory_bytes() const {
  return stream_bytes_ + streams_.size() * kStreamHandlerBytes;
}

Task<> ServerChannel::serve_peer(PeerConnection& peer, Authenticator& authenticator) {
  HandshakeQueue::Ticket ticket(authenticator.get_handshake_queue());
  std::optional<Status> admitted;
  handshake_ticket_ = &ticket;
  co_await race(store_result(admit_peer(peer, authenticator, ticket), admitted),
                wait_for_handshake_timeout(*peer.socket, ticket));
  handshake_ticket_ = nullptr;
  if (!admitted.has_value() || !admitted->is_ok()) co_return;
  // ReplyHandles may keep the channel alive longer than `peer`.
  encrypted_ = peer.encrypted.get();
  const auto detach_buffers = [](ServerChannel* channel) { channel->encrypted_ = nullptr; };
  const std::unique_ptr<ServerChannel, decltype(detach_buffers)> guard(this, detach_buffers);
  co_await race(transfer(peer, authenticator), close_when_idle(peer.get()), wait_until_closed());
}

// Time in the queue counts neither here nor, because of the keepalives, on the client.
Task<> ServerChannel::wait_for_handshake_timeout(Connection& socket,
                                                 const HandshakeQueue::Ticket& ticket) {
  const Duration interval = options_.silence_timeout / 3;
  Instant keepalive_time;
  for (Duration elapsed{}; elapsed < 4 * options_.silence_timeout;) {
    co_await sleep_for(interval);
    if (!ticket.is_awaiting_first_step()) {
      elapsed += interval;
      continue;
    }
    if (runtime_.get_time() < keepalive_time) continue;
    keepalive_time =
        runtime_.get_time() + (kSilenceTimeoutsPerKeepalive - 1) * options_.silence_timeout;
    // It must not suspend, because the ServerHello could then fall within the record.
    for (BytesView unsent = kKeepaliveRecord; !unsent.empty();) {
      const Result<size_t> written = socket.write_some(unsent);
      if (!written.is_ok() || *written == 0) co_return;
      unsent.remove_prefix(*written);
    }
  }
}

// A running client closes first, so this concerns paused and foreign ones. Every delivered request
// has been answered, so the refusal can state that any other one is safe to send again.
Task<> ServerChannel::close_when_idle(Connection& connection) {
  if (!is_client_) co_await sleep_forever();
  const Duration timeout = 10 * options_.idle_timeout;
  co_await race(wait_until_idle(timeout), close_when_output_stalls(*this, timeout));
  if (is_closed()) co_return;
  CIRRUS_PROBE("a server closes an idle connection");
  refuse_input(connection, make_error(ErrorCode::request_not_sent,
                                      "the connection was idle for {} s", to_seconds(timeout)));
}

Task<Status> ServerChannel::admit_peer(PeerConnection& peer, Authenticator& authenticator,
                                       HandshakeQueue::Ticket& ticket) {
  const Status authenticated = co_await authenticator.authenticate_client(peer, ticket);
  if (authenticated.has_error(ErrorCode::server_overloaded)) co_return authenticated;
  if (!authenticated.is_ok()) co_return co_await refuse_peer(peer, authenticated.get_error());
  if (peer.credential.has_value()) principal_ = peer.credential->principal;
  const Hello own_hello{.public_address_hash = services_.public_address_hash,
                        .restore_id = services_.restore.id};
  const Result<Hello> hello = co_await exchange_hellos(peer.get(), own_hello);
  CIRRUS_CO_RETURN_IF_ERROR(hello);
  if (eviction_.is_ready()) co_return eviction_.get_value();
  peer_wire_version_ = hello->newest_wire_version;
  if (peer.credential.has_value()) credential_id_ = peer.credential->id;
  peer_restore_id_ = hello->restore_id;
  if (hello->is_node && principal_.access == Access::node) {
    const Status compatible = check_node_wire_version(*hello, peer.socket->get_peer_address());
    if (!compatible.is_ok()) co_return co_await refuse_peer(peer, compatible.get_error());
    peer.socket->raise_priority();
    limiter_.remove_connection(connection_id_, principal_);
    co_return Status();
  }
  const Status admitted = limiter_.admit_client(connection_id_, *this);
  if (!admitted.is_ok()) co_return co_await refuse_peer(peer, admitted.get_error());
  is_client_ = true;
  limiter_.record_allocation(get_buffer_bytes());
  co_return Status();
}

Task<Error> ServerChannel::refuse_peer(PeerConnection& peer, Error error) {
  // After a failed TLS handshake the peer has received an alert, and could not decode a frame.
  const bool can_decode_frames =
      options_.tls == nullptr || peer.encrypted != nullptr || peer.is_plaintext;
  can_decode_frames ? refuse_input(peer.get(), error) : log_refusal(*peer.socket, error);
  co_await discard_input(*peer.socket);
  co_return error;
}

Task<> ServerChannel::close_when_evicted(const PeerConnection& peer) {
  const Error error = co_await eviction_;
  // A peer in the middle of its handshake could not decode a refusal.
  if (is_client_) refuse_input(peer.get(), error);
  close(error);
}

Task<> ServerChannel::run_locally(Channel& client) {
  return race(transfer_locally(client), wait_until_closed());
}

Status ServerChannel::handle_frame(const Frame& frame) {
  switch (frame.kind) {
    case FrameKind::request: {
      if (streams_.contains(frame.call_id)) {
        return make_error(ErrorCode::malformed_message, "call id {} is in use", frame.call_id);
      }
      Status status = deliver_request(frame);
      if (status.is_ok()) return {};
      if (frame.call_id != 0) send_frame(FrameKind::failure, frame.call_id, status.get_error());
      // The sender of a one-way message assumes that no later one arrives if that one is lost.
      if (frame.call_id == 0 && status.has_error(ErrorCode::process_behind)) return status;
      // A failed decode throws an exception, which costs far more CPU time than a valid request.
      return is_client_ && status.has_error(ErrorCode::malformed_message) ? status : Status();
    }
    case FrameKind::ping:
      send_frame(FrameKind::pong, frame.call_id);
      return {};
    case FrameKind::credit:
    case FrameKind::cancel:
      return update_stream_window(frame);
    case FrameKind::instance:
      return record_peer_instance(frame);
    default:
      return make_error(ErrorCode::malformed_message, "a client sent a frame of kind {}",
                        static_cast<int>(frame.kind));
  }
}

Status ServerChannel::deliver_request(const Frame& frame) {
  Reader reader(frame.payload);
  const auto header = reader.read_fixed<RequestHeader>();
  const ServiceId service_id = header.service;
  const uint32_t message_type = header.message_type;
  if (reader.has_failed()) {
    return make_error(ErrorCode::malformed_message, "request of {} bytes lacks a request header",
                      frame.payload.size());
  }
  CIRRUS_RETURN_IF_ERROR(check_message_wire_version(message_type, peer_wire_version_));
  const auto service = services_.handlers.find(service_id);
  if (service == services_.handlers.end()) {
    return make_error(ErrorCode::unknown_service, "no service has id {:x}", service_id);
  }
  const auto handler = service->second->find(message_type);
  if (handler == service->second->end()) {
    return make_error(ErrorCode::unknown_service, "service {:x} has no handler for message {:x}",
                      service_id, message_type);
  }
  if (principal_.access < handler->second.access) {
    return make_error(ErrorCode::permission_denied,
                      "the request needs the scope {}, but the credential has the scope {}",
                      get_scope_name({.access = handler->second.access}),
                      get_scope_name(principal_));
  }
  if (!handler->second.is_open_to_other_instances) CIRRUS_RETURN_IF_ERROR(check_peer_instance());
  CIRRUS_RETURN_IF_ERROR(check_peer_restore(service_id));
  if (services_.request_filter && credential_id_.has_value()) {
    CIRRUS_RETURN_IF_ERROR(services_.request_filter(
        {service_id, message_type, handler->second.access, is_client_, *credential_id_}));
  }
  delivered_message_type_ = message_type;
  if (is_client_)
    CIRRUS_RETURN_IF_ERROR(admit_client_request(handler->second, frame.payload.size()));
  if (std::exchange(has_peer_progressed_, false) && is_client_) ++handler->second.packet_count;
  return handler->second.deliver(*this, frame.call_id, reader.get_remaining());
}

Status ServerChannel::record_peer_instance(const Frame& frame) {
  const Result<uint64_t> instance_id = deserialize<uint64_t>(frame.payload);
  if (instance_id.is_ok()) peer_instance_id_ = *instance_id;
  return instance_id.to_status();
}

// The error is retryable, because the peer's own instance may still run at other addresses.
Status ServerChannel::check_peer_instance() const {
  const uint64_t instance_id = services_.instance_id;
  if (peer_instance_id_ == instance_id || peer_instance_id_ == 0 || instance_id == 0) return {};
  return make_error(ErrorCode::unknown_service,
                    "the node belongs to cluster instance {:x}, not to instance {:x}", instance_id,
                    peer_instance_id_);
}

// Restore ids are comparable only within one instance.
Status ServerChannel::check_peer_restore(ServiceId service) const {
  if (!services_.restore.excludes(peer_restore_id_) || service == kIncarnationService ||
      !check_peer_instance().is_ok()) {
    return {};
  }
  return make_error(ErrorCode::unknown_service,
                    "the node has restore id {:x}, but the caller has {:x}; see `cirruskv status`",
                    services_.restore.id.value_or(0), peer_restore_id_.value_or(0));
}

// Watches are the only streams of which a client opens many. Each message type counts separately,
// so that they exclude neither its view stream nor its memory reservations.
Status ServerChannel::admit_client_stream(const Handler& handler) {
  const ClientLimits& limits = options_.client_limits;
  const size_t open_bytes = stream_bytes_by_type_[delivered_message_type_];
  if (open_bytes >= limits.max_stream_bytes) {
    return make_error(ErrorCode::too_many_watches,
                      "the open streams of this connection have reached the limit of {} bytes",
                      limits.max_stream_bytes);
  }
  return handler.is_long_poll ? limiter_.check_stream_capacity(*this, open_bytes) : Status();
}

Status ServerChannel::admit_client_request(const Handler& handler, size_t payload_size) {
  const ClientLimits& limits = options_.client_limits;
  if (handler.is_stream) CIRRUS_RETURN_IF_ERROR(admit_client_stream(handler));
  if (!handler.is_stream && get_unary_request_bytes() >= limits.max_pending_request_bytes) {
    return make_error(ErrorCode::server_overloaded,
                      "the pending requests of this connection have reached the limit of {} bytes; "
                      "send fewer at a time",
                      limits.max_pending_request_bytes);
  }
  // Discovery and administration stay available, because without TLS all clients are one group.
  if (!handler.is_stream && handler.access == Access::tenant &&
      !handler.is_open_to_other_instances) {
    CIRRUS_RETURN_IF_ERROR(limiter_.check_orphaned_bytes(principal_));
  }
  delivered_request_bytes_ = static_cast<uint32_t>(payload_size + kRequestOverheadBytes);
  limiter_.record_allocation(delivered_request_bytes_);
  return {};
}

// The peer's ping waits behind a large frame, whose progress its socket buffer hides.
void ServerChannel::handle_partial_frame(bool is_new) {
  const Instant now = runtime_.get_time();
  if (is_new) last_progress_report_time_ = now;
  if (now - last_progress_report_time_ < options_.silence_timeout / 3) return;
  last_progress_report_time_ = now;
  send_frame(FrameKind::pong, 0);
}

void ServerChannel::handle_buffer_growth(size_t byte_count) {
  if (is_client_) limiter_.record_allocation(byte_count);
}

Status ServerChannel::update_stream_window(const Frame& frame) {
  const Result<uint32_t> credit_bytes = deserialize<uint32_t>(frame.payload);
  CIRRUS_RETURN_IF_ERROR(credit_bytes);
  const auto stream = streams_.find(frame.call_id);
  if (stream == streams_.end()) return {};
  StreamWindow& window = *stream->second;
  window.available_bytes += *credit_bytes;
  window.is_cancelled |= frame.kind == FrameKind::cancel;
  window.changed.notify_all();
  return {};
}

void ServerChannel::handle_close(const Error& /*error*/) {
  for (const auto& [call_id, window] : streams_) {
    window->is_cancelled = true;
    window->changed.notify_all();
  }
}

size_t ServerChannel::get_max_input_frame_bytes() const {
  return is_client_ ? options_.max_client_frame_bytes : options_.max_frame_bytes;
}

bool ServerChannel::should_pause_input() const {
  return get_unsent_byte_count() > options_.max_unsent_bytes;
}

}  // namespace cirrus::rpc
