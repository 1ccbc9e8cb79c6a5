#pragma once

#include <algorithm>
#include <cstdint>

#include "base/random.h"
#include "base/time.h"

namespace cirrus {

constexpr uint32_t kDefaultMaxDoublingCount = 5;

// Returns `base` doubled `failure_count` times, but at most `max_doubling_count` times.
inline Duration apply_backoff(Duration base, uint32_t failure_count,
                              uint32_t max_doubling_count = kDefaultMaxDoublingCount) {
  return base * (1 << std::min(failure_count, max_doubling_count));
}

// Returns the jittered, exponential delay that follows `failure_count` earlier failures.
inline Duration draw_backoff(Random& random, uint32_t failure_count, Duration minimum,
                             Duration maximum) {
  constexpr uint32_t kMaxDoublingCount = 20;
  const Duration limit =
      std::min(apply_backoff(minimum, failure_count, kMaxDoublingCount), maximum);
  return random.draw_duration(limit / 2, limit);
}

}  // namespace cirrus
