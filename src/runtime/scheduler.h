#pragma once

#include <algorithm>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <coroutine>
#include <optional>

#include "base/time.h"

namespace cirrus {

class Scheduler;

// A suspended coroutine. It lives in that coroutine's frame and unlinks itself on destruction,
// which is what makes destroying a frame a complete cancellation.
struct Waiter {
  using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
  using ListHook = boost::intrusive::list_member_hook<AutoUnlink>;
  using TimerHook = boost::intrusive::set_member_hook<AutoUnlink>;

  ListHook list_hook;
  TimerHook timer_hook;
  Instant deadline;
  std::coroutine_handle<> coroutine;
  Scheduler* scheduler = nullptr;
  bool has_timed_out = false;

  friend bool operator<(const Waiter& left, const Waiter& right) {
    return left.deadline < right.deadline;
  }
};

using WaiterList = boost::intrusive::list<
    Waiter, boost::intrusive::member_hook<Waiter, Waiter::ListHook, &Waiter::list_hook>,
    boost::intrusive::constant_time_size<false>>;

// The points in an event-loop turn at which a coroutine can ask to resume.
enum class TurnPhase : uint8_t {
  end_of_turn,  // When nothing else is runnable: the point at which to close a batch.
  flush,        // After all batches have closed: the point at which to write to sockets.
  next_turn,    // After the next poll for I/O.
};

// The run queue and timers of one process. A Runtime drives it.
class Scheduler {
 public:
  explicit Scheduler(Instant now = {}) : now_(now) {}

  // The time at which the current turn began.
  Instant get_time() const { return now_; }

  // Queues `waiter` behind the runnable coroutines, and cancels its timer.
  void wake(Waiter& waiter);
  void wake_in_phase(Waiter& waiter, TurnPhase phase);
  void wake_after(Waiter& waiter, Duration delay);

  // Advances the time ahead of run_turn(), for callbacks that run before the coroutines.
  void begin_turn(Instant now) { now_ = std::max(now_, now); }

  // Runs coroutines until each one waits for I/O, a timer or the next turn.
  void run_turn(Instant now);

  // Returns when the next turn is due without new I/O; get_time() if a coroutine is runnable.
  std::optional<Instant> get_next_deadline() const;

 private:
  using TimerSet = boost::intrusive::multiset<
      Waiter, boost::intrusive::member_hook<Waiter, Waiter::TimerHook, &Waiter::timer_hook>,
      boost::intrusive::constant_time_size<false>>;

  void run_ready();
  void expire_timers();

  Instant now_;
  WaiterList ready_;
  WaiterList end_of_turn_;
  WaiterList flush_;
  WaiterList next_turn_;
  TimerSet timers_;
};

}  // namespace cirrus
