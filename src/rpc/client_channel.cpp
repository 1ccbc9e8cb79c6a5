#include "rpc/client_channel.h"

#include "base/probe.h"
#include "rpc/tls/handshake_gate.h"
#include "rpc/tls/handshake_records.h"
#include "rpc/wire_compatibility.h"
#include "runtime/combinators.h"
#include "runtime/ticks.h"

namespace cirrus::rpc {
namespace {

constexpr int kChecksPerSilenceTimeout = 5;
constexpr Duration kSlownessDuration = 60s;

// Returns `delay`, changed by at most a sixth so that it ends at a multiple of a third of it. The
// timers of all connections then share three wake-ups in each `delay`, which by default are ticks
// of a node's other periodic work.
Duration align_delay(const Runtime& runtime, Duration delay) {
  const Duration step = std::max(delay / 3, Duration(1));
  const Duration remainder = step - get_time_until_tick(runtime, step);
  return delay + step / 2 - (remainder + delay + step / 2) % step;
}

}  // namespace

bool is_refusal(const Error& error) {
  return error.code == ErrorCode::wrong_cluster || error.code == ErrorCode::incompatible_protocol ||
         error.code == ErrorCode::permission_denied;
}

Error make_restore_change_error() {
  return {ErrorCode::connection_failed, "this node has joined another restore than its peer"};
}

PendingCall::~PendingCall() {
  if (channel_ != nullptr) channel_->unregister_call(*this);
}

void PendingCall::send_control_frame(FrameKind kind, uint32_t value) {
  if (channel_ == nullptr) return;
  channel_->send_frame(kind, call_id_, value);
  channel_->expect_frame();
}

uint32_t ClientChannel::register_call(PendingCall& call, bool is_monitored,
                                      bool is_refusal_masked) {
  do {
    ++last_call_id_;
  } while (last_call_id_ == 0 || !calls_.emplace(last_call_id_, &call).second);
  call.channel_ = this;
  call.call_id_ = last_call_id_;
  call.is_monitored_ = is_monitored;
  call.is_refusal_masked_ = is_refusal_masked;
  if (is_monitored) ++monitored_call_count_;
  return last_call_id_;
}

void ClientChannel::unregister_call(PendingCall& call) {
  calls_.erase(call.call_id_);
  call.channel_ = nullptr;
  if (call.is_monitored_) --monitored_call_count_;
}

Task<> ClientChannel::run(Address address, Authenticator& authenticator) {
  PeerConnection peer;
  co_await race(connect_and_transfer(address, peer, authenticator), monitor_silence(address, peer),
                close_when_idle(), wait_until_closed());
}

bool ClientChannel::was_shed() const {
  return was_handshake_aborted_ || get_close_error()->code == ErrorCode::server_overloaded;
}

// Only the client can close a connection without a race, because only it begins calls.
Task<> ClientChannel::close_when_idle() {
  if (is_node_) co_await sleep_forever();
  co_await wait_until_idle(options_.idle_timeout);
  CIRRUS_PROBE("a client closes an idle connection");
  close(make_error(ErrorCode::connection_failed, "the connection was idle"));
}

Task<> ClientChannel::run_locally(Channel& server) {
  state_ = ConnectionState::established;
  return race(transfer_locally(server), wait_until_closed());
}

Task<> ClientChannel::connect_and_transfer(Address address, PeerConnection& peer,
                                           Authenticator& authenticator) {
  std::optional<HandshakeGate::Ticket> ticket;
  if (options_.tls != nullptr && options_.handshake_gate != nullptr) {
    ticket.emplace(*options_.handshake_gate, address, options_.handshake_rank);
    // Like a wait in the server's queue, this is no silence, and no reason for other connections.
    state_ = ConnectionState::handshaking;
    peer.is_handshake_computing = true;
    const Status admission = co_await ticket->wait_for_admission();
    if (!admission.is_ok()) co_return close(admission.get_error());
    peer.is_handshake_computing = false;
    state_ = ConnectionState::disconnected;
  }
  auto socket = co_await runtime_.get_network().connect(address);
  if (!socket.is_ok()) co_return close(socket.get_error());
  peer.socket = *std::move(socket);
  state_ = ConnectionState::handshaking;
  const Status authenticated = co_await authenticator.authenticate_server(peer);
  was_handshake_aborted_ = authenticated.has_error(ErrorCode::connection_failed);
  if (!authenticated.is_ok()) co_return close(authenticated.get_error());
  server_credential_ = peer.credential;
  const Hello own_hello{.is_node = is_node_, .restore_id = restore_.id};
  const Result<Hello> hello = co_await exchange_hellos(peer.get(), own_hello);
  if (!hello.is_ok()) co_return close(hello.get_error());
  ticket.reset();
  if (is_node_ || options_.requires_current_servers) {
    const Status compatible = check_node_wire_version(*hello, address);
    if (!compatible.is_ok()) {
      log_refusal(peer.get(), compatible.get_error());
      co_return close(compatible.get_error());
    }
  }
  server_wire_version_ = hello->newest_wire_version;
  server_restore_id_ = hello->restore_id;
  if (is_server_of_other_restore()) {
    // The server refuses requests only if `own_hello` has the current id.
    if (own_hello.restore_id != restore_.id) co_return close(make_restore_change_error());
    restore_.other_restore_found.notify_all();
  }
  state_ = ConnectionState::established;
  if (hello->public_address_hash == address.compute_hash()) {
    co_return co_await transfer(peer, authenticator);
  }
  co_await race(transfer(peer, authenticator),
                close_on_address_change(address, peer.socket->resolved_address));
}

// The server has not announced `address` as its own. Either `address` is an alias, or a stale
// `resolved_address` now belongs to another node. Only the name server can tell which.
Task<> ClientChannel::close_on_address_change(Address address, Address resolved_address) {
  co_await runtime_.get_network().wait_for_address_change(address, resolved_address);
  CIRRUS_PROBE("a connection closes because its host name has another address");
  close(make_error(ErrorCode::connection_failed, "{} no longer resolves to {}", address.to_string(),
                   resolved_address.to_string()));
}

Task<> ClientChannel::monitor_silence(Address address, PeerConnection& peer) {
  while (true) {
    co_await wait_for_silence(peer);
    const Error error = make_error(ErrorCode::connection_failed, "{} was silent for {} s",
                                   address.to_string(), to_seconds(options_.silence_timeout));
    if (options_.handshake_gate != nullptr && state_ != ConnectionState::established) {
      options_.handshake_gate->fail_waiting_handshakes(address, error);
    }
    ++silence_timeout_count_;
    if (!can_stall(peer)) co_return close(error);
    stall_connection(error);
  }
}

// Nodes are few, and their handshakes have priority. A connection without TLS is cheap to replace.
bool ClientChannel::can_stall(const PeerConnection& peer) const {
  if (is_node_ || options_.tls == nullptr || peer.socket == nullptr || is_closed()) return false;
  const bool is_server_slow = runtime_.get_time() < slowness_expiry_;
  const int max_count = is_server_slow ? kMaxSlowServerTimeoutCount : kMaxSilenceTimeoutCount;
  return silence_timeout_count_ < max_count && peer.socket->is_link_working();
}

void ClientChannel::stall_connection(const Error& error) {
  CIRRUS_PROBE("a client keeps the connection to a silent server");
  if (state_ != ConnectionState::established) {
    discard_waiting_requests();
    return fail_calls(error);
  }
  // Ends the server's streams, as a close would. The server ignores the ids of other calls.
  for (const auto& [call_id, call] : calls_) send_frame(FrameKind::cancel, call_id, uint32_t{0});
  fail_calls(error);
  suspend_output();
  state_ = ConnectionState::handshaking;
}

// Counts silent checks rather than elapsed time, so that a pause of this process does not look
// like the silence of every peer. A cancelled call does not end the count: TCP would retransmit its
// frame after ever longer delays, and hold back all later frames after the link has recovered.
Task<> ClientChannel::wait_for_silence(PeerConnection& peer) {
  const auto is_idle = [this] {
    return state_ == ConnectionState::established && monitored_call_count_ == 0 && !is_frame_due_;
  };
  for (int silent_check_count = 0; silent_check_count < kChecksPerSilenceTimeout;) {
    if (is_idle()) co_await monitoring_needed_.wait();
    // A light client or a quiet node would otherwise wake up once more for nearly every request.
    const Duration interval = options_.silence_timeout / kChecksPerSilenceTimeout;
    co_await sleep_for(align_delay(runtime_, interval));
    const bool is_queued =
        peer.has_handshake_input && !peer.is_handshake_computing && peer.encrypted == nullptr;
    has_peer_progressed_ |=
        std::exchange(peer.has_handshake_input, false) || peer.is_handshake_computing;
    if (std::exchange(has_peer_progressed_, false) || is_idle()) {
      if (std::exchange(silence_timeout_count_, 0) > 0 || silent_check_count > 1) {
        slowness_expiry_ = runtime_.get_time() + kSlownessDuration;
      }
      silent_check_count =
          is_queued ? (1 - kSilenceTimeoutsPerKeepalive) * kChecksPerSilenceTimeout : 0;
    } else if (++silent_check_count == 1) {
      send_frame(FrameKind::ping, 0);
      expect_frame();
    }
  }
}

Status ClientChannel::handle_frame(const Frame& frame) {
  is_frame_due_ = false;
  if (is_output_suspended() && frame.kind != FrameKind::refusal) {
    state_ = ConnectionState::established;
    resume_output();
    expect_frame();
  }
  if (frame.kind == FrameKind::pong) {
    if (!frame.payload.empty()) send_frame(FrameKind::ping, frame.call_id);
    return {};
  }
  if (frame.kind == FrameKind::refusal) {
    close(decode_error(frame.payload));
    return {};
  }
  if (frame.kind != FrameKind::reply && frame.kind != FrameKind::failure) {
    return make_error(ErrorCode::malformed_message, "a server sent a frame of kind {}",
                      static_cast<int>(frame.kind));
  }
  const auto position = calls_.find(frame.call_id);
  if (position == calls_.end()) return {};
  PendingCall& call = *position->second;
  if (frame.kind == FrameKind::failure) {
    call.handle_failure(decode_error(frame.payload));
    unregister_call(call);
  } else if (call.handle_reply(frame.payload)) {
    unregister_call(call);
  }
  return {};
}

void ClientChannel::fail_calls(const Error& error) {
  // Requests leave only while the connection is established. Any of them may then have been
  // delivered, unless the server has stated that it delivered none of the unanswered ones.
  const bool was_established = state_ == ConnectionState::established;
  Error call_error = error;
  const bool is_refused = !was_established && !is_output_suspended() && is_refusal(error);
  if (error.code != ErrorCode::request_not_sent && !is_refused) {
    call_error.code = was_established ? ErrorCode::connection_failed : ErrorCode::request_not_sent;
  }
  monitored_call_count_ = 0;
  for (const auto& [call_id, call] : std::exchange(calls_, {})) {
    call->channel_ = nullptr;
    const bool is_masked = call->is_refusal_masked_ && is_refusal(call_error);
    call->handle_failure(is_masked ? Error{ErrorCode::request_not_sent, error.to_string()}
                                   : call_error);
  }
}

}  // namespace cirrus::rpc
