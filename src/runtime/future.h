#pragma once

#include <memory>
#include <optional>
#include <utility>

#include "base/assert.h"
#include "runtime/wait.h"

namespace cirrus {

// A value that is set once and awaited by any number of coroutines on one thread. Copies share
// the value. `co_await future` yields a reference that is valid while a copy exists.
template <typename Value>
class Future {
  struct State {
    std::optional<Value> value;
    Condition is_set;
  };

  struct ReadyAwaiter : Suspension {
    State& state;

    bool await_ready() const noexcept { return state.value.has_value(); }
    bool await_resume() const noexcept { return state.value.has_value(); }
  };

  struct ValueAwaiter : ReadyAwaiter {
    Value& await_resume() const noexcept { return *this->state.value; }
  };

 public:
  bool is_ready() const { return state_->value.has_value(); }

  Value& get_value() const {
    CIRRUS_ASSERT(state_->value.has_value());
    return *state_->value;
  }

  void set_value(Value value) const {
    CIRRUS_ASSERT(!is_ready());
    state_->value.emplace(std::move(value));
    state_->is_set.notify_all();
  }

  // Yields whether the value was set before `timeout`.
  ReadyAwaiter wait(Duration timeout) const { return {state_->is_set.wait(timeout), *state_}; }

  ValueAwaiter operator co_await() const { return {wait(kNoTimeout)}; }

 private:
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace cirrus
