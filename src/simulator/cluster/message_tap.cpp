#include "simulator/cluster/message_tap.h"

namespace cirrus::simulator {

class MessageTap::ChannelObserver final : public rpc::FrameObserver {
 public:
  ChannelObserver(const MessageTap& tap, Process& process) : tap_(tap), process_(process) {}

  void observe_sent(const rpc::Frame& frame) override {
    observe_frame(frame, TapPoint::request_sent, TapPoint::reply_sent);
  }

  void observe_received(const rpc::Frame& frame) override {
    observe_frame(frame, TapPoint::request_received, TapPoint::reply_received);
  }

 private:
  void observe_frame(const rpc::Frame& frame, TapPoint request_point, TapPoint reply_point) {
    if (frame.kind == rpc::FrameKind::request) return observe_request(frame, request_point);
    if (frame.kind != rpc::FrameKind::reply && frame.kind != rpc::FrameKind::failure) return;
    const auto request = requests_.find(frame.call_id);
    if (request != requests_.end()) publish_call(reply_point, request->second, frame);
  }

  void observe_request(const rpc::Frame& frame, TapPoint point) {
    const HandlersByPoint* handlers = publish_call(point, frame.payload, {});
    const TapPoint reply_point =
        point == TapPoint::request_sent ? TapPoint::reply_received : TapPoint::reply_sent;
    if (handlers != nullptr && !(*handlers)[static_cast<size_t>(reply_point)].empty()) {
      requests_[frame.call_id] = frame.payload;
    }
  }

  // Returns the handlers of the request's type, or null.
  const HandlersByPoint* publish_call(TapPoint point, BytesView request, const rpc::Frame& reply) {
    Reader reader(request);
    const auto header = reader.read_fixed<rpc::RequestHeader>();
    const uint32_t message_type = header.message_type;
    const auto subscription = tap_.subscriptions_.find(message_type);
    if (subscription == tap_.subscriptions_.end()) return nullptr;
    for (const auto& handler : subscription->second[static_cast<size_t>(point)]) {
      // A crashed process finishes its turn, but nothing that it does then has an effect.
      if (process_.is_running()) handler({process_, header.service, reader.get_remaining(), reply});
    }
    return &subscription->second;
  }

  const MessageTap& tap_;
  Process& process_;
  // The requests whose replies have a subscriber, by call id. A stream has many replies, so an
  // entry lasts as long as the channel.
  HashMap<uint32_t, Bytes> requests_;
};

rpc::TransportOptions MessageTap::attach(Process& process, rpc::TransportOptions options) {
  options.make_frame_observer = [this, &process] {
    return std::make_unique<ChannelObserver>(*this, process);
  };
  return options;
}

}  // namespace cirrus::simulator
