#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "rpc/client_channel.h"

namespace cirrus::rpc {

// Waiting on the state of a Call or Stream, which provides is_ready() and take_result().
template <typename State>
struct ReadyAwaiter : Suspension {
  State& state;

  bool await_ready() const noexcept { return state.is_ready(); }
  bool await_resume() const noexcept { return state.is_ready(); }
};

template <typename State>
struct ResultAwaiter : ReadyAwaiter<State> {
  auto await_resume() const {
    using Outcome = decltype(this->state.take_result());
    return this->state.is_ready() ? this->state.take_result()
                                  : Outcome(Error{ErrorCode::timed_out, {}});
  }
};

// A request that has been sent. `co_await call` yields Result<Reply>, once. Destroying the Call
// discards the reply; the server may still act on the request.
template <typename Reply>
class [[nodiscard]] Call {
  struct State final : PendingCall, CacheAllocated {
    bool handle_reply(BytesView payload) override {
      complete(deserialize<Reply>(payload));
      return true;
    }
    void handle_failure(const Error& error) override { complete(error); }
    void complete(Result<Reply> outcome) {
      result.emplace(std::move(outcome));
      completed.notify_all();
      if (listener != nullptr) listener->notify_all();
    }
    bool is_ready() const { return result.has_value(); }
    Result<Reply> take_result() { return *std::move(result); }

    std::optional<Result<Reply>> result;
    Condition completed;
    Condition* listener = nullptr;
  };

 public:
  bool is_ready() const { return state_->is_ready(); }

  // Requires: is_ready().
  Result<Reply> take_result() { return state_->take_result(); }

  // Yields whether the result arrived before `timeout`, and leaves the call open.
  ReadyAwaiter<State> wait(Duration timeout) { return {state_->completed.wait(timeout), *state_}; }

  // Yields the result, or timed_out.
  ResultAwaiter<State> get_result(Duration timeout) { return {wait(timeout)}; }
  ResultAwaiter<State> operator co_await() { return get_result(kNoTimeout); }

  // Also notifies `listener` on completion, to wait for one of several calls.
  void set_listener(Condition& listener) { state_->listener = &listener; }

 private:
  friend class Transport;

  std::unique_ptr<State> state_ = std::make_unique<State>();
};

// The reading end of a flow-controlled stream. Destroying it cancels the stream.
template <typename Item>
class [[nodiscard]] Stream {
  struct State final : PendingCall {
    ~State() override { send_control_frame(FrameKind::cancel, 0); }

    bool handle_reply(BytesView payload) override {
      items.emplace_back(deserialize<Item>(payload), sizeof(FrameHeader) + payload.size());
      changed.notify_all();
      return false;
    }
    void handle_failure(const Error& error) override {
      end_error = error;
      changed.notify_all();
    }
    bool is_ready() const { return !items.empty() || end_error.has_value(); }

    Result<Item> take_result() {
      if (items.empty()) return *end_error;
      Result<Item> item = std::move(items.front().first);
      consumed_byte_count += items.front().second;
      items.pop_front();
      if (consumed_byte_count >= kCreditBytes) {
        send_control_frame(FrameKind::credit, std::exchange(consumed_byte_count, 0));
      }
      return item;
    }

    std::deque<std::pair<Result<Item>, uint32_t>> items;  // With the frame size of each.
    std::optional<Error> end_error;
    uint32_t consumed_byte_count = 0;
    Condition changed;
  };

 public:
  bool is_ready() const { return state_->is_ready(); }

  // Yields the next item, timed_out (the stream stays open), or the error that ended the stream,
  // which is end_of_stream after a normal end. One coroutine may wait at a time.
  ResultAwaiter<State> read_next(Duration timeout = kNoTimeout) {
    return {{state_->changed.wait(timeout), *state_}};
  }

 private:
  friend class Transport;

  std::unique_ptr<State> state_ = std::make_unique<State>();
};

}  // namespace cirrus::rpc
