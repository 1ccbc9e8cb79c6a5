#include "runtime/scheduler.h"

#include <algorithm>

namespace cirrus {

void Scheduler::wake(Waiter& waiter) {
  waiter.list_hook.unlink();
  waiter.timer_hook.unlink();
  ready_.push_back(waiter);
}

void Scheduler::wake_in_phase(Waiter& waiter, TurnPhase phase) {
  switch (phase) {
    case TurnPhase::end_of_turn:
      return end_of_turn_.push_back(waiter);
    case TurnPhase::flush:
      return flush_.push_back(waiter);
    case TurnPhase::next_turn:
      return next_turn_.push_back(waiter);
  }
}

void Scheduler::wake_after(Waiter& waiter, Duration delay) {
  // The bound keeps the sum from overflowing.
  constexpr Duration kMaxDelay = std::chrono::years(100);
  waiter.deadline = now_ + std::clamp(delay, Duration::zero(), kMaxDelay);
  timers_.insert(waiter);
}

void Scheduler::run_turn(Instant now) {
  begin_turn(now);
  ready_.splice(ready_.end(), next_turn_);
  // Input runs before timers: after a pause, a reply that has arrived beats its timeout.
  run_ready();
  expire_timers();
  while (true) {
    run_ready();
    WaiterList& next_phase = end_of_turn_.empty() ? flush_ : end_of_turn_;
    if (next_phase.empty()) return;
    ready_.splice(ready_.end(), next_phase);
  }
}

std::optional<Instant> Scheduler::get_next_deadline() const {
  if (!ready_.empty() || !next_turn_.empty()) return now_;
  if (timers_.empty()) return std::nullopt;
  return timers_.begin()->deadline;
}

void Scheduler::run_ready() {
  while (!ready_.empty()) {
    const std::coroutine_handle<> coroutine = ready_.front().coroutine;
    ready_.pop_front();
    coroutine.resume();
  }
}

void Scheduler::expire_timers() {
  while (!timers_.empty() && timers_.begin()->deadline <= now_) {
    Waiter& waiter = *timers_.begin();
    waiter.has_timed_out = true;
    wake(waiter);
  }
}

}  // namespace cirrus
