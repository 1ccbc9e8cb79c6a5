#pragma once

#include <memory>

#include "runtime/task.h"
#include "runtime/wait.h"

namespace cirrus {

// Mutual exclusion across suspensions, for coroutines on one thread.
class Mutex {
  struct Unlock {
    void operator()(Mutex* mutex) const {
      mutex->is_locked_ = false;
      mutex->unlocked_.notify_all();
    }
  };

 public:
  using Guard = std::unique_ptr<Mutex, Unlock>;

  Task<Guard> lock() {
    // Queue behind the coroutines that the last unlock woke, so that none of them starves.
    co_await wait_for_phase(TurnPhase::end_of_turn);
    while (is_locked_) co_await unlocked_.wait();
    is_locked_ = true;
    co_return Guard(this);
  }

 private:
  bool is_locked_ = false;
  Condition unlocked_;
};

}  // namespace cirrus
