#pragma once

// Runs a ReadableRowScan on the disk's background lane. No step waits for disk space.

#include "roles/storage/persistence/readable_rows.h"
#include "runtime/runtime.h"

namespace cirrus::storage {

// Only disk jobs access its value.
using SharedRowScan = std::shared_ptr<std::optional<ReadableRowScan>>;

// Finishes and resets `scan`, which must have a value. Returns its destination, or a result without
// an engine if it has none.
Task<Result<StoredReplica>> finish_row_scan(Disk& disk, const StorageOptions& options,
                                            SharedRowScan scan);

// Writes the readable rows of the FormerCopy with `id` and `version` to a new one, which replaces
// it in all later listings. The damaged files stay in quarantine.
Task<Status> extract_former_rows(Disk& disk, StorageOptions options, EngineOpener open_engine,
                                 uint64_t id, Version version);

}  // namespace cirrus::storage
