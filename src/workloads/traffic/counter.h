#pragma once

#include <atomic>
#include <cstdint>

namespace cirrus::traffic {

inline constexpr uint32_t kInitialSequence = 1;

// Bounds on a stored sequence number that transactions only increase. A read must return at
// least what was acknowledged before its transaction began, and at most what has been submitted
// when it returns. The bounds are equal when no commit is in flight or of unknown outcome, so a
// lost or repeated commit then violates one of them.
struct Counter {
  std::atomic<uint32_t> acknowledged;
  // Excludes the commits known to have aborted. 0 means that there is no upper bound, because
  // the stored number has not been read yet or other processes change it.
  std::atomic<uint32_t> submitted;

  bool is_tracked() const { return submitted != 0; }

  void reset(uint32_t sequence) {
    acknowledged = sequence;
    submitted = sequence;
  }

  void raise_acknowledged(uint32_t sequence) {
    for (uint32_t current = acknowledged; current < sequence;) {
      if (acknowledged.compare_exchange_weak(current, sequence)) return;
    }
  }

  // Requires: only this process changes the number, and a read has returned `stored_sequence`.
  void start_tracking(uint32_t stored_sequence) {
    uint32_t untracked = 0;
    if (!is_tracked()) submitted.compare_exchange_strong(untracked, stored_sequence);
  }

  // Submits an increment unless another is unresolved. A blind writer then knows the number.
  bool try_submit_exclusively() {
    uint32_t expected = acknowledged;
    return is_tracked() && submitted.compare_exchange_strong(expected, expected + 1);
  }
};

}  // namespace cirrus::traffic
