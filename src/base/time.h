#pragma once

#include <chrono>

namespace cirrus {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

// A reading of one process's monotonic clock. Clocks drive timeouts only, never safety.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;

// A reading of a wall clock: the time since 1970-01-01T00:00:00Z, without leap seconds.
using UnixTime = Duration;

inline constexpr Duration kNoTimeout = Duration::max();

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace cirrus
