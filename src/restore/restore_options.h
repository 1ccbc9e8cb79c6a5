#pragma once

#include "base/bytes.h"

namespace cirrus {

// Together they bound the memory of a restore.
struct RestoreOptions {
  size_t transaction_bytes = 256 * kKibibyte;
  size_t max_in_flight_bytes = 8 * kMebibyte;
  size_t mutation_buffer_bytes = 32 * kMebibyte;
};

}  // namespace cirrus
