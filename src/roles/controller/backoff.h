#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace cirrus::controller {

// Returns `base` doubled `failure_count` times, but at most 32 times as long.
inline Duration apply_backoff(Duration base, uint32_t failure_count) {
  return base * (1 << std::min<uint32_t>(failure_count, 5));
}

}  // namespace cirrus::controller
