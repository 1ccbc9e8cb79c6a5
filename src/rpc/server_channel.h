#pragma once

#include <functional>
#include <memory>

#include "rpc/channel.h"

namespace cirrus::rpc {

class ServerChannel;

struct Handler {
  Access access = Access::node;

  // Decodes the message from `payload` and delivers it. An error becomes the reply.
  std::function<Status(ServerChannel& channel, uint32_t call_id, BytesView payload)> deliver;
};

using HandlerTable = HashMap<uint32_t, Handler>;
using ServiceTable = HashMap<ServiceId, const HandlerTable*>;

// The writer's side of a stream's flow control.
struct StreamWindow {
  int64_t available_bytes = 0;
  bool is_cancelled = false;
  Condition changed;
};

// An accepted connection: delivers requests to services and carries their replies.
class ServerChannel final : public Channel {
 public:
  ServerChannel(Runtime& runtime, const TransportOptions& options, const ServiceTable& services)
      : Channel(runtime, options), services_(services) {}

  const Principal& get_principal() const { return principal_; }

  void register_stream(uint32_t call_id, StreamWindow& window);
  void unregister_stream(uint32_t call_id) { streams_.erase(call_id); }

  // Both return when the channel closes.
  Task<> run(std::unique_ptr<Connection> socket, Authenticator& authenticator);
  Task<> run_locally(Channel& client);

 private:
  Task<Status> admit_peer(PeerConnection& peer, Authenticator& authenticator);
  Status handle_frame(const Frame& frame) override;
  void handle_close(const Error& error) override;
  size_t get_max_input_frame_bytes() const override;
  bool should_pause_input() const override;
  Status deliver_request(const Frame& frame);
  Status update_stream_window(const Frame& frame);

  const ServiceTable& services_;
  Principal principal_;
  HashMap<uint32_t, StreamWindow*> streams_;
};

}  // namespace cirrus::rpc
