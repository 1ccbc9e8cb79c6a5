#pragma once

#include <algorithm>
#include <cstdint>

#include "base/random.h"
#include "base/time.h"

namespace cirrus {

// Returns `minimum` doubled `failure_count` times, but at most `maximum`.
inline Duration apply_backoff(Duration minimum, uint32_t failure_count, Duration maximum) {
  constexpr uint32_t kMaxDoublingCount = 20;
  return std::min(minimum * (1 << std::min(failure_count, kMaxDoublingCount)), maximum);
}

inline Duration apply_backoff(Duration minimum, uint32_t failure_count) {
  constexpr int kMaxFactor = 32;
  return apply_backoff(minimum, failure_count, kMaxFactor * minimum);
}

// Returns the jittered, exponential delay that follows `failure_count` earlier failures.
inline Duration draw_backoff(Random& random, uint32_t failure_count, Duration minimum,
                             Duration maximum) {
  const Duration limit = apply_backoff(minimum, failure_count, maximum);
  return random.draw_duration(limit / 2, limit);
}

}  // namespace cirrus
