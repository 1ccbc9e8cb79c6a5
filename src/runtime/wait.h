#pragma once

#include "runtime/scheduler.h"

namespace cirrus {

// Suspends until a notification on `list`, if given, or until `timeout`. Yields false on timeout.
class [[nodiscard]] Suspension {
 public:
  Suspension(WaiterList* list, Duration timeout) : list_(list), timeout_(timeout) {}

  static bool await_ready() noexcept { return false; }

  template <typename Promise>
  void await_suspend(std::coroutine_handle<Promise> coroutine) noexcept {
    waiter_.coroutine = coroutine;
    waiter_.scheduler = coroutine.promise().scheduler;
    if (list_ != nullptr) list_->push_back(waiter_);
    if (timeout_ != kNoTimeout) waiter_.scheduler->wake_after(waiter_, timeout_);
  }

  bool await_resume() const noexcept { return !waiter_.has_timed_out; }

 private:
  WaiterList* list_;
  Duration timeout_;
  Waiter waiter_;
};

inline Suspension sleep_for(Duration duration) { return {nullptr, duration}; }

// Suspends until the task is cancelled.
inline Suspension sleep_forever() { return {nullptr, kNoTimeout}; }

class [[nodiscard]] PhaseSuspension : public std::suspend_always {
 public:
  explicit PhaseSuspension(TurnPhase phase) : phase_(phase) {}

  template <typename Promise>
  void await_suspend(std::coroutine_handle<Promise> coroutine) noexcept {
    waiter_.coroutine = coroutine;
    coroutine.promise().scheduler->wake_in_phase(waiter_, phase_);
  }

 private:
  TurnPhase phase_;
  Waiter waiter_;
};

inline PhaseSuspension wait_for_phase(TurnPhase phase) { return PhaseSuspension(phase); }

// A condition variable for coroutines: `while (!is_ready()) co_await condition.wait();`.
// Notification only queues the waiters, so it never runs other code inside the caller. A waiter
// whose Condition is destroyed stays suspended until its timeout or cancellation.
class Condition {
 public:
  Suspension wait(Duration timeout = kNoTimeout) { return {&waiters_, timeout}; }

  bool has_waiters() const { return !waiters_.empty(); }

  // Wakes the waiters in the order in which they began to wait.
  void notify_all() {
    while (!waiters_.empty()) waiters_.front().scheduler->wake(waiters_.front());
  }

 private:
  WaiterList waiters_;
};

}  // namespace cirrus
