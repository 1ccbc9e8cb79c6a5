#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "rpc/channel.h"
#include "simulator/world/process.h"

namespace cirrus::simulator {

enum class TapPoint : uint8_t { request_sent, request_received, reply_sent, reply_received };

// A call, or one item of a stream, as `process` sees it.
struct EncodedCall {
  Process& process;
  rpc::ServiceId service = 0;
  BytesView request;
  rpc::Frame reply;  // Only at the two reply points.
};

template <typename Request>
struct TappedCall : EncodedCall {
  Request decode_request() const { return Reader(request).read<Request>(); }

  auto decode_reply() const { return decode_result<typename Request::Reply>(); }
  auto decode_item() const { return decode_result<typename Request::Item>(); }

 private:
  template <typename Value>
  Result<Value> decode_result() const {
    if (reply.kind == rpc::FrameKind::failure) return rpc::decode_error(reply.payload);
    return deserialize<Value>(reply.payload);
  }
};

// Shows checks and faults the messages of running processes, those within one process too. It must
// outlive those processes, and so must the subscribers.
class MessageTap {
 public:
  // `handler` runs inside the turn that sends or receives. It may crash that process.
  template <typename Request, typename Handler>
  void subscribe(TapPoint point, Handler handler) {
    subscriptions_[rpc::kMessageType<Request>][static_cast<size_t>(point)].push_back(
        [handler](const EncodedCall& call) { handler(TappedCall<Request>{call}); });
  }

  template <typename Request, typename Owner>
  void subscribe(TapPoint point, Owner* owner, void (Owner::*method)(const TappedCall<Request>&)) {
    subscribe<Request>(point, std::bind_front(method, owner));
  }

  // Like subscribe(), but `handler` runs before the handlers that have subscribed so far.
  template <typename Request, typename Handler>
  void subscribe_first(TapPoint point, Handler handler) {
    subscribe<Request>(point, std::move(handler));
    Handlers& handlers = subscriptions_[rpc::kMessageType<Request>][static_cast<size_t>(point)];
    std::ranges::rotate(handlers, handlers.end() - 1);
  }

  // Returns `options` with an observer that reports the messages as those of `process`.
  rpc::TransportOptions attach(Process& process, rpc::TransportOptions options);

 private:
  class ChannelObserver;

  using Handlers = std::vector<std::function<void(const EncodedCall&)>>;
  using HandlersByPoint = std::array<Handlers, 4>;

  HashMap<uint32_t, HandlersByPoint> subscriptions_;  // By message type.
};

// One `State` for each process, which a restart of the process resets.
template <typename State>
class ProcessStates {
 public:
  State& get_state(const Process& process) {
    auto& [start_count, state] = states_[process.get_index()];
    if (std::exchange(start_count, process.get_start_count()) != process.get_start_count()) {
      state = {};
    }
    return state;
  }

 private:
  std::map<size_t, std::pair<size_t, State>> states_;
};

}  // namespace cirrus::simulator
