#pragma once

#include <optional>

#include "base/time.h"
#include "protocol/identifiers.h"

namespace cirrus {

struct RestoreOptions {
  // These three bound the memory of a restore.
  size_t transaction_bytes = 256 * kKibibyte;
  size_t max_in_flight_bytes = 128 * kMebibyte;
  size_t mutation_buffer_bytes = 64 * kMebibyte;
  // A large tenant is split in advance, into shards with at least this much of the backup's bytes.
  size_t min_shard_bytes = 16 * kMebibyte;
  // A restore can be this far ahead of the cluster's running backup, however long that lags.
  size_t backup_backlog_bytes = 64 * kMebibyte;
  CIRRUS_FIELDS((1, transaction_bytes), (2, max_in_flight_bytes), (3, mutation_buffer_bytes),
                (4, min_shard_bytes), (5, backup_backlog_bytes));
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
