#pragma once

// Periodic work runs at multiples of its interval on the process's clock, so that all such work of
// a process shares a few wake-ups. Wake-ups are most of what an idle node costs.

#include "runtime/runtime.h"

namespace cirrus {

// The result is positive, and at most `interval`.
inline Duration get_time_until_tick(const Runtime& runtime, Duration interval) {
  return interval - runtime.get_time().time_since_epoch() % interval;
}

inline Suspension sleep_until_tick(const Runtime& runtime, Duration interval) {
  return sleep_for(get_time_until_tick(runtime, interval));
}

}  // namespace cirrus
