#include "rpc/channel.h"

#include <algorithm>
#include <cstring>

#include "rpc/socket_writes.h"
#include "rpc/wire_compatibility.h"
#include "runtime/combinators.h"

namespace cirrus::rpc {
namespace {

constexpr size_t kMaxHelloBytes = 1024;

// Buffers start small, because most of a server's connections are idle. They grow with traffic
// up to kMaxRetainedBufferBytes, and beyond it only for large frames.
constexpr size_t kInitialBufferBytes = 2 * kKibibyte;
constexpr size_t kMaxRetainedBufferBytes = 512 * kKibibyte;

// One TLS record. More output would save no further write.
constexpr size_t kMaxDeferredBytes = 16 * kKibibyte;

// Large frames tend to come in series, and fresh pages cost more than the copy into them.
constexpr Duration kLargeBufferLifetime = 1s;

// An idle connection wakes up only to free a large buffer.
Duration get_idle_timeout(size_t buffer_bytes) {
  return buffer_bytes > kMaxRetainedBufferBytes ? kLargeBufferLifetime : kNoTimeout;
}

Bytes encode_hello_frame(const Hello& hello) {
  Bytes frame;
  const size_t frame_offset = begin_frame(frame);
  Writer(frame).write(hello);
  end_frame(frame, frame_offset, FrameKind::hello, 0);
  return frame;
}

}  // namespace

Channel::Channel(Runtime& runtime, const TransportOptions& options, RefusalLog& refusal_log)
    : runtime_(runtime), options_(options), refusal_log_(refusal_log) {
  if (options.make_frame_observer) observer_ = options.make_frame_observer();
}

void Channel::close(const Error& error) {
  if (is_closed()) return;
  close_error_ = error;
  handle_close(error);
  closed_.notify_all();
}

Task<> Channel::wait_until_closed() {
  while (!is_closed()) co_await closed_.wait();
}

Task<> Channel::wait_until_idle(Duration timeout) {
  do {
    has_recent_output_ = false;
    co_await sleep_for(timeout);
  } while (has_recent_output_ || !output_.empty() || has_open_calls());
}

size_t Channel::finish_frame(size_t frame_offset, FrameKind kind, uint32_t call_id) {
  end_frame(output_, frame_offset, kind, call_id);
  output_deadline_ = Instant::min();
  report_buffer_growth();
  has_output_.notify_all();
  const BytesView payload = BytesView(output_).substr(frame_offset + sizeof(FrameHeader));
  if (observer_ != nullptr) observer_->observe_sent({kind, call_id, payload});
  const size_t payload_size = payload.size();
  if (is_output_suspended() && kind != FrameKind::ping) {
    *suspended_frames_ += BytesView(output_).substr(frame_offset);
    output_.resize(frame_offset);
  }
  return payload_size;
}

void Channel::report_buffer_growth() {
  const size_t previous_bytes = std::exchange(reported_buffer_bytes_, get_buffer_bytes());
  if (reported_buffer_bytes_ > previous_bytes) {
    handle_buffer_growth(reported_buffer_bytes_ - previous_bytes);
  }
}

void Channel::release_empty_buffers() {
  if (input_size_ == 0) Bytes().swap(input_);
  if (output_.empty()) Bytes().swap(output_);
  if (encrypted_ != nullptr) encrypted_->release_empty_buffers();
  reported_buffer_bytes_ = get_buffer_bytes();
}

void Channel::resume_output() {
  output_ += *std::exchange(suspended_frames_, std::nullopt);
  output_deadline_ = Instant::min();
  has_output_.notify_all();
}

void Channel::discard_waiting_requests() {
  CIRRUS_ASSERT(is_output_suspended() || sent_byte_count_ == 0);
  Bytes& waiting_frames = is_output_suspended() ? *suspended_frames_ : output_;
  Bytes retained_frames;
  for (BytesView frames = waiting_frames; !frames.empty();) {
    FrameHeader header;
    std::memcpy(&header, frames.data(), sizeof(header));
    const BytesView frame = frames.substr(0, sizeof(header) + header.payload_size);
    if (header.kind != FrameKind::request) retained_frames += frame;
    frames.remove_prefix(frame.size());
  }
  waiting_frames = std::move(retained_frames);
}

void Channel::discard_buffers() {
  input_size_ = 0;
  sent_byte_count_ = 0;
  output_.clear();
  release_empty_buffers();
}

Task<Result<Hello>> Channel::exchange_hellos(Connection& connection, Hello own_hello) {
  own_hello.cluster_id = options_.cluster_id;
  own_hello.newest_wire_version = options_.newest_wire_version;
  const Bytes own_frame = encode_hello_frame(own_hello);
  const Status sent = co_await write_all(connection, own_frame);
  CIRRUS_CO_RETURN_IF_ERROR(sent);
  while (true) {
    const Result<size_t> received = read_input(connection);
    CIRRUS_CO_RETURN_IF_ERROR(received);
    const auto frame = parse_frame({input_.data(), input_size_}, kMaxHelloBytes);
    if (!frame.is_ok()) {
      // The queued requests fail with request_not_sent, so they must not leave with the refusal.
      output_.clear();
      refuse_input(connection, frame.get_error());
      co_return frame.get_error();
    }
    if (frame->has_value()) {
      Result<Hello> hello = decode_hello(**frame, connection.get_peer_address());
      consume_input((*frame)->get_encoded_size());
      co_return hello;
    }
    if (*received == 0) co_await connection.readable.wait();
  }
}

Result<Hello> Channel::decode_hello(const Frame& frame, const Address& peer_address) const {
  if (frame.kind == FrameKind::refusal) return decode_error(frame.payload);
  // A later wire version may append fields, so trailing bytes are allowed.
  Reader reader(frame.payload);
  auto hello = reader.read<Hello>();
  if (frame.kind != FrameKind::hello || reader.has_failed()) {
    return make_error(ErrorCode::malformed_message, "{} did not begin with a hello frame",
                      peer_address.to_string());
  }
  CIRRUS_RETURN_IF_ERROR(check_common_wire_version(hello, peer_address));
  if (hello.cluster_id != options_.cluster_id) {
    return make_error(
        ErrorCode::wrong_cluster,
        "{} has cluster id '{}', but the cluster file has '{}'; check the cluster file",
        peer_address.to_string(), escape_bytes(hello.cluster_id), options_.cluster_id);
  }
  return hello;
}

Task<> Channel::transfer(const PeerConnection& peer, Authenticator& authenticator) {
  // The peer may have delayed its hello frame beyond the validity of its credential.
  if (peer.credential.has_value()) {
    const Status validity = authenticator.check_validity(*peer.credential);
    if (!validity.is_ok()) {
      output_.clear();  // Queued requests must not leave with the refusal.
      co_return refuse_input(peer.get(), validity.get_error());
    }
  }
  co_await race(read_frames(peer.get()), write_frames(peer.get()),
                close_when_invalid(peer, authenticator), close_on_corrupt_frame_size(peer));
}

// The checksum of a frame cannot be tested before its end, so a corrupt payload_size absorbs all
// later frames. The answer to a probe with a random id tells that from a slow transfer.
Task<> Channel::close_on_corrupt_frame_size(const PeerConnection& peer) {
  if (peer.encrypted != nullptr) co_await sleep_forever();  // TLS authenticates each record.
  const Duration interval = options_.silence_timeout / 5;
  while (true) {
    while (input_size_ == 0) co_await has_incomplete_frame_.wait();
    has_consumed_input_ = false;
    co_await sleep_for(interval);
    if (has_consumed_input_) continue;
    const auto probe_id = static_cast<uint32_t>(runtime_.get_random().draw_bits());
    const FrameKind answer_kind = send_probe(probe_id);
    Bytes answer;
    end_frame(answer, begin_frame(answer), answer_kind, probe_id);
    while (!has_consumed_input_) {
      if (BytesView(input_.data(), input_size_).find(answer) != BytesView::npos) {
        co_return refuse_input(
            peer.get(),
            make_error(ErrorCode::malformed_message,
                       "the payload_size of a frame is corrupt: it covers a later frame"));
      }
      co_await sleep_for(interval);
    }
  }
}

Task<> Channel::close_when_invalid(const PeerConnection& peer, Authenticator& authenticator) {
  const Error error = co_await authenticator.wait_until_invalid(peer);
  refuse_input(peer.get(), error);
}

Task<> Channel::transfer_locally(Channel& peer) {
  Bytes frames;
  while (true) {
    while (output_.empty()) co_await has_output_.wait();
    co_await wait_for_phase(TurnPhase::end_of_turn);
    frames.clear();
    frames.swap(output_);
    const Result<size_t> dispatched = peer.dispatch_frames(frames);
    if (!dispatched.is_ok()) co_return close(dispatched.get_error());
    if (frames.capacity() > kMaxRetainedBufferBytes) Bytes().swap(frames);
  }
}

Task<> Channel::read_frames(Connection& connection) {
  bool is_socket_empty = false;
  bool has_partial_frame = false;
  while (true) {
    const Result<size_t> dispatched = dispatch_frames({input_.data(), input_size_});
    if (!dispatched.is_ok()) co_return refuse_input(connection, dispatched.get_error());
    consume_input(*dispatched);
    if (input_size_ > 0) {
      has_incomplete_frame_.notify_all();
      handle_partial_frame(*dispatched > 0 || !has_partial_frame);
    }
    has_partial_frame = input_size_ > 0;

    while (should_pause_input()) co_await output_drained_.wait();
    // A peer that keeps the socket full gets one buffer per turn, so others are served too.
    if (!is_socket_empty) co_await wait_for_phase(TurnPhase::next_turn);
    Result<size_t> received = read_input(connection);
    for (; received.is_ok() && *received == 0; received = read_input(connection)) {
      co_await connection.readable.wait(get_idle_timeout(input_.size()));
      shrink_input();
    }
    if (!received.is_ok()) co_return close(received.get_error());
    is_socket_empty = input_size_ < input_.size();
    if (!is_socket_empty && input_.size() < kMaxRetainedBufferBytes) {
      input_.resize(2 * input_.size());
      report_buffer_growth();
    }
  }
}

Result<size_t> Channel::read_input(Connection& connection) {
  if (input_size_ == input_.size()) input_.resize(std::max(kInitialBufferBytes, 2 * input_size_));
  Result<size_t> received = connection.read_some(std::span(input_).subspan(input_size_));
  report_buffer_growth();
  if (received.is_ok() && *received > 0) {
    input_size_ += *received;
    count_transfer(*received);
    has_peer_progressed_ = true;
  }
  return received;
}

void Channel::count_transfer(size_t byte_count) {
  transferred_byte_count_ += byte_count;
  runtime_.get_network().transferred_byte_count += byte_count;
}

void Channel::consume_input(size_t byte_count) {
  if (byte_count == 0) return;
  has_consumed_input_ = true;
  if (input_size_ > kMaxRetainedBufferBytes) last_large_input_time_ = runtime_.get_time();
  input_size_ -= byte_count;
  std::memmove(input_.data(), input_.data() + byte_count, input_size_);
  shrink_input();
}

void Channel::shrink_input() {
  if (input_.size() <= kMaxRetainedBufferBytes || input_size_ >= kMaxRetainedBufferBytes) return;
  if (runtime_.get_time() - last_large_input_time_ < kLargeBufferLifetime) return;
  input_.resize(kMaxRetainedBufferBytes);
  input_.shrink_to_fit();
}

Result<size_t> Channel::dispatch_frames(BytesView input) {
  size_t offset = 0;
  while (!is_closed()) {
    const auto frame = parse_frame(input.substr(offset), get_max_input_frame_bytes());
    CIRRUS_RETURN_IF_ERROR(frame);
    if (!frame->has_value()) break;
    if (observer_ != nullptr) observer_->observe_received(**frame);
    CIRRUS_RETURN_IF_ERROR(handle_frame(**frame));
    offset += (*frame)->get_encoded_size();
  }
  return offset;
}

void Channel::log_refusal(const Connection& connection, const Error& error) {
  refusal_log_.record_refusal(connection.get_peer_address(), error);
}

void Channel::refuse_input(Connection& connection, const Error& error) {
  log_refusal(connection, error);
  send_frame(FrameKind::refusal, 0, error);
  const Result<size_t> written = connection.write_some(BytesView(output_).substr(sent_byte_count_));
  if (written.is_ok()) sent_byte_count_ += *written;
  close(error);
}

bool Channel::should_defer_output() const {
  return runtime_.get_time() < output_deadline_ && output_.size() < kMaxDeferredBytes &&
         has_pending_replies();
}

Task<> Channel::write_frames(Connection& connection) {
  for (Instant last_large_output_time;;) {
    while (output_.empty()) {
      if (output_.capacity() > kMaxRetainedBufferBytes &&
          runtime_.get_time() - last_large_output_time >= kLargeBufferLifetime) {
        output_.shrink_to_fit();
      }
      co_await has_output_.wait(get_idle_timeout(output_.capacity()));
    }
    co_await wait_for_phase(TurnPhase::flush);
    while (should_defer_output()) {
      co_await has_output_.wait(output_deadline_ - runtime_.get_time());
      co_await wait_for_phase(TurnPhase::flush);
    }

    for (bool was_blocked = false; get_unsent_byte_count() > 0;) {
      const auto written = connection.write_some(BytesView(output_).substr(sent_byte_count_));
      if (!written.is_ok()) co_return close(written.get_error());
      sent_byte_count_ += *written;
      if (*written > 0) {
        count_transfer(*written);
        report_buffer_growth();
        has_peer_progressed_ |= was_blocked;
        output_drained_.notify_all();
        continue;
      }
      if (sent_byte_count_ > output_.size() / 2) {
        output_.erase(0, std::exchange(sent_byte_count_, 0));
      }
      was_blocked = true;
      co_await connection.writable.wait();
    }

    if (output_.size() > kMaxRetainedBufferBytes) last_large_output_time = runtime_.get_time();
    output_.clear();
    output_deadline_ = Instant::max();
    sent_byte_count_ = 0;
    has_recent_output_ = true;
  }
}

}  // namespace cirrus::rpc
