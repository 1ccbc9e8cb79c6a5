#pragma once

#include <memory>
#include <utility>

#include "rpc/server_channel.h"

namespace cirrus::rpc {

// The right to end one call. If it is destroyed unused, the caller receives request_dropped.
class ReplyHandle {
 public:
  ReplyHandle(ServerChannel& channel, uint32_t call_id)
      : channel_(&channel), call_id_(call_id), request_bytes_(channel.begin_request()) {}
  ReplyHandle(ReplyHandle&& other) noexcept
      : channel_(std::move(other.channel_)),
        call_id_(std::exchange(other.call_id_, 0)),
        request_bytes_(other.request_bytes_),
        deadline_(other.deadline_) {}
  ReplyHandle& operator=(ReplyHandle&& other) noexcept {
    channel_.swap(other.channel_);
    std::swap(call_id_, other.call_id_);
    std::swap(request_bytes_, other.request_bytes_);
    std::swap(deadline_, other.deadline_);
    return *this;
  }
  ~ReplyHandle() {
    if (call_id_ != 0) fail(Error{ErrorCode::request_dropped, {}});
    if (channel_ != nullptr) channel_->end_request(request_bytes_);
  }

  const Principal& get_principal() const { return channel_->get_principal(); }
  std::optional<CredentialId> get_credential_id() const { return channel_->get_credential_id(); }
  uint32_t get_caller_wire_version() const { return channel_->get_peer_wire_version(); }
  std::string describe_caller() const { return channel_->describe_peer(); }
  uint64_t get_connection_id() const { return channel_->get_connection_id(); }

  // Whether the caller's connection has closed, so that no reply can arrive.
  bool is_disconnected() const { return channel_->is_closed(); }

  // Of all replies on the caller's connection.
  size_t get_unsent_byte_count() const { return channel_->get_unsent_byte_count(); }

  // Of all requests and replies on the caller's connection.
  uint64_t get_transferred_byte_count() const { return channel_->get_transferred_byte_count(); }

  // Stops counting the request's payload towards the ClientLimits, and returns its size. Requires:
  // the role has freed the request.
  size_t release_payload() {
    if (request_bytes_ <= kRequestOverheadBytes) return 0;
    const auto payload_bytes = static_cast<uint32_t>(request_bytes_ - kRequestOverheadBytes);
    request_bytes_ -= payload_bytes;
    channel_->end_request(payload_bytes);
    return payload_bytes;
  }

  // Lets the reply wait until `deadline` for the other replies to the same client.
  void allow_deferral(Instant deadline) { deadline_ = deadline; }

  // Calls after the first reply or failure have no effect.
  void fail(const Error& error) { finish(FrameKind::failure, error); }

 protected:
  void finish(FrameKind kind, const auto& payload) {
    if (call_id_ != 0)
      channel_->send_frame_by(deadline_, kind, std::exchange(call_id_, 0), payload);
  }

  boost::intrusive_ptr<ServerChannel> channel_;
  uint32_t call_id_;

 private:
  uint32_t request_bytes_;
  Instant deadline_ = Instant::min();
};

template <typename Reply>
class Responder : public ReplyHandle {
 public:
  using ReplyHandle::ReplyHandle;

  void reply(const Reply& reply) { finish(FrameKind::reply, reply); }

  void send_result(const Result<Reply>& result) {
    result.is_ok() ? reply(*result) : fail(result.get_error());
  }
};

// The writing end of a stream. End it with fail(), using end_of_stream for a normal end.
template <typename Item>
class StreamWriter : public ReplyHandle {
  struct Registration {
    Registration(ServerChannel& owner, uint32_t id) : channel(owner), call_id(id) {
      channel.register_stream(call_id, window);
    }
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;
    ~Registration() { channel.unregister_stream(call_id, window); }

    ServerChannel& channel;
    uint32_t call_id;
    StreamWindow window;
  };

 public:
  StreamWriter(ServerChannel& channel, uint32_t call_id)
      : ReplyHandle(channel, call_id),
        registration_(std::make_unique<Registration>(channel, call_id)) {}

  // Whether the stream has been ended, cancelled or disconnected.
  bool is_closed() const { return call_id_ == 0 || get_window().is_cancelled; }
  bool is_writable() const { return !is_closed() && get_window().available_bytes > 0; }

  // Sends at once, even without credit; callers of large streams wait until it is writable.
  void write(const Item& item) {
    if (is_closed()) return;
    const size_t payload_size = channel_->send_frame(FrameKind::reply, call_id_, item);
    get_window().available_bytes -= static_cast<int64_t>(sizeof(FrameHeader) + payload_size);
  }

  // Returns false if the stream closes first.
  Task<bool> wait_until_writable() {
    while (!is_writable() && !is_closed()) co_await get_window().changed.wait();
    co_return !is_closed();
  }

  // Returns when the reader cancels the stream or disconnects.
  Task<> wait_until_closed() {
    while (!is_closed()) co_await get_window().changed.wait();
  }

 private:
  StreamWindow& get_window() const { return registration_->window; }

  std::unique_ptr<Registration> registration_;
};

}  // namespace cirrus::rpc
