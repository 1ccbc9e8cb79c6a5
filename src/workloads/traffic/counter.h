#pragma once

#include <atomic>
#include <cstdint>

namespace cirrus::traffic {

// Bounds on a stored sequence number that transactions only increase. A read must return at
// least what was acknowledged before its transaction began, and at most what has been submitted
// when it returns. The bounds are equal when no commit is in flight or of unknown outcome, so a
// lost or repeated commit then violates one of them.
struct Counter {
  std::atomic<uint32_t> acknowledged;
  std::atomic<uint32_t> submitted;  // Excludes the commits known to have aborted.

  void reset(uint32_t sequence) {
    acknowledged = sequence;
    submitted = sequence;
  }

  // Submits an increment unless another is unresolved. A blind writer then knows the number.
  bool try_submit_exclusively() {
    uint32_t expected = acknowledged;
    return submitted.compare_exchange_strong(expected, expected + 1);
  }
};

}  // namespace cirrus::traffic
