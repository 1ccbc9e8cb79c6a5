#pragma once

#include <boost/intrusive/set.hpp>
#include <cstdint>

#include "base/assert.h"
#include "runtime/wait.h"

namespace cirrus {

// An integer, usually a version, whose increase coroutines can await. Waiters resume in the
// order of their thresholds.
class MonotonicValue {
 public:
  // Yields whether the value reached the threshold before the timeout.
  class [[nodiscard]] Awaiter : public boost::intrusive::set_base_hook<Waiter::AutoUnlink> {
   public:
    Awaiter(MonotonicValue& owner, int64_t threshold, Duration timeout)
        : owner_(owner), threshold_(threshold), suspension_(reached_.wait(timeout)) {}

    bool await_ready() const noexcept { return owner_.value_ >= threshold_; }

    template <typename Promise>
    void await_suspend(std::coroutine_handle<Promise> coroutine) noexcept {
      owner_.awaiters_.insert(*this);
      suspension_.await_suspend(coroutine);
    }

    bool await_resume() const noexcept { return suspension_.await_resume(); }

    friend bool operator<(const Awaiter& left, const Awaiter& right) {
      return left.threshold_ < right.threshold_;
    }

   private:
    friend class MonotonicValue;

    MonotonicValue& owner_;
    int64_t threshold_;
    Condition reached_;
    Suspension suspension_;
  };

  explicit MonotonicValue(int64_t value = 0) : value_(value) {}

  int64_t get() const { return value_; }
  bool has_waiters() const { return !awaiters_.empty(); }

  // A value at or below the current one has no effect.
  void advance_to(int64_t value) {
    if (value <= value_) return;
    value_ = value;
    while (!awaiters_.empty() && awaiters_.begin()->threshold_ <= value_) {
      awaiters_.begin()->reached_.notify_all();
      awaiters_.erase(awaiters_.begin());
    }
  }

  // Lowers the value. A waiter that is already queued still resumes, so it must check again.
  void roll_back_to(int64_t value) {
    CIRRUS_ASSERT(value <= value_);
    value_ = value;
  }

  Awaiter wait_until_at_least(int64_t threshold, Duration timeout = kNoTimeout) {
    return {*this, threshold, timeout};
  }

 private:
  int64_t value_;
  boost::intrusive::multiset<Awaiter, boost::intrusive::constant_time_size<false>> awaiters_;
};

}  // namespace cirrus
