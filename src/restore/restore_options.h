#pragma once

#include <optional>

#include "base/time.h"
#include "protocol/identifiers.h"

namespace cirrus {

// Together they bound the memory of a restore.
struct RestoreOptions {
  size_t transaction_bytes = 256 * kKibibyte;
  size_t max_in_flight_bytes = 8 * kMebibyte;
  size_t mutation_buffer_bytes = 32 * kMebibyte;
  CIRRUS_FIELDS((1, transaction_bytes), (2, max_in_flight_bytes), (3, mutation_buffer_bytes));
};

// The fields are set as a restore, a clone, an export or an import proceeds.
struct RestoreProgress {
  Version version = 0;
  size_t tenant_count = 0;
  uint64_t written_bytes = 0;
  uint64_t skipped_bytes = 0;  // An interrupted command had written them.
  bool has_deadlines = false;  // Expiry is then suspended in the tenants that have one.
  // Of the latest restorable state, if the restore has selected that.
  std::optional<UnixTime> latest_time;
};

}  // namespace cirrus
