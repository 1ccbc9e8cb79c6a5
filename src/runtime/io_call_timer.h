#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "base/time.h"

namespace cirrus {

// Times single blocking system calls, in real time. Unlike the duration of a disk job, theirs does
// not grow with the amount of work or with its pacing. Thread-safe and lock-free.
class IoCallTimer {
 public:
  // Returns the result of `call`, and preserves errno.
  auto time_call(auto call) {
    const Instant now = std::chrono::steady_clock::now();
    const auto slot = std::ranges::find_if(start_times_, [now](std::atomic<Instant>& start_time) {
      Instant expected = kIdle;
      return start_time.compare_exchange_strong(expected, now);
    });
    auto result = call();
    if (slot != start_times_.end()) *slot = kIdle;
    return result;
  }

  // How long the oldest running call has taken; zero if there is none.
  Duration get_stall_duration() const {
    const Instant now = std::chrono::steady_clock::now();
    Duration stall{};
    for (const Instant start_time : start_times_) {
      if (start_time != kIdle) stall = std::max(stall, now - start_time);
    }
    return stall;
  }

 private:
  static constexpr Instant kIdle{};
  // Further concurrent calls are not timed.
  static constexpr size_t kMaxCallCount = 32;

  std::array<std::atomic<Instant>, kMaxCallCount> start_times_{};
};

}  // namespace cirrus
