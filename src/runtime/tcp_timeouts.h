#pragma once

#include "base/time.h"

namespace cirrus {

// A connection fails once sent bytes have stayed unacknowledged for this long. Otherwise TCP's
// backoff would keep it silent for up to two minutes after the end of a partition.
inline constexpr Duration kAcknowledgmentTimeout = 5s;

}  // namespace cirrus
