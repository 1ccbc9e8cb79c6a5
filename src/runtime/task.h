#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

#include "runtime/block_cache.h"
#include "runtime/scheduler.h"

namespace cirrus {

// The part of a coroutine's promise that awaitables use.
struct PromiseBase : CacheAllocated {
  Scheduler* scheduler = nullptr;

  static std::suspend_always initial_suspend() noexcept { return {}; }
  [[noreturn]] static void unhandled_exception() { std::terminate(); }
};

template <typename Value>
struct ValuePromise : PromiseBase {
  std::optional<Value> value;

  template <typename Source = Value>
  void return_value(Source&& source) {
    value.emplace(std::forward<Source>(source));
  }
  Value take_value() { return *std::move(value); }
};

template <>
struct ValuePromise<void> : PromiseBase {
  static void return_void() {}
  static void take_value() {}
};

// A coroutine that starts when it is awaited or given to a TaskGroup.
//
// Destroying a Task cancels it: its local variables are destroyed at the suspension point, along
// with every Task that it awaits. A reference or view parameter must outlive the Task, which
// holds when the caller awaits it in the same statement; otherwise pass values.
template <typename Value = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : ValuePromise<Value> {
    std::coroutine_handle<> continuation;

    Task get_return_object() { return Task(Handle::from_promise(*this)); }

    auto final_suspend() noexcept {
      struct ResumeContinuation : std::suspend_always {
        std::coroutine_handle<> await_suspend(Handle self) noexcept {
          return self.promise().continuation;
        }
      };
      return ResumeContinuation{};
    }
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const noexcept { return false; }

  template <typename Promise>
  std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> parent) noexcept {
    handle_.promise().scheduler = parent.promise().scheduler;
    handle_.promise().continuation = parent;
    return handle_;
  }

  Value await_resume() { return handle_.promise().take_value(); }

 private:
  using Handle = std::coroutine_handle<promise_type>;

  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// `co_await GetScheduler{}` yields the Scheduler that runs the current coroutine.
struct GetScheduler : std::suspend_always {
  Scheduler* scheduler = nullptr;

  template <typename Promise>
  bool await_suspend(std::coroutine_handle<Promise> coroutine) noexcept {
    scheduler = coroutine.promise().scheduler;
    return false;
  }
  Scheduler& await_resume() const noexcept { return *scheduler; }
};

}  // namespace cirrus
