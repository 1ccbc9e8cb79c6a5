#pragma once

#include <algorithm>

#include "base/random.h"

namespace cirrus::client {

// Returns the jittered, exponential delay that follows `failure_count` earlier failures.
inline Duration draw_backoff(Random& random, uint32_t failure_count, Duration minimum,
                             Duration maximum) {
  constexpr uint32_t kMaxDoublings = 20;
  const Duration limit = std::min(minimum * (1 << std::min(failure_count, kMaxDoublings)), maximum);
  return random.draw_duration(limit / 2, limit);
}

}  // namespace cirrus::client
