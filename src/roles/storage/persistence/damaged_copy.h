#pragma once

// Opens a copy whose tables or private keys are partly lost, for a ReadableRowScan. All functions
// block, and change no file.
//
// Invariant: a range that may lack a change is incomplete, and has dropped rows of
// kUnknownAgeVersion. A plan therefore prefers any other copy of it, and lists it as a loss.

#include "protocol/salvage_messages.h"
#include "roles/storage/persistence/disk_format.h"

namespace cirrus::storage {

// Fails with data_corrupt unless all tables open and the private keys are readable.
Result<StoredReplica> open_exact_copy(FileSystem& file_system, const EngineOpener& open_engine,
                                      const EngineOptions& options, TeamId team);

// Without its private keys, the copy has no known version, and all of its rows are of unknown age.
Result<StoredReplica> open_damaged_copy(FileSystem& file_system, const EngineOpener& open_engine,
                                        EngineOptions options, TeamId team);

// Takes the state from `description` if the private keys are lost.
Result<StoredReplica> open_damaged_copy(FileSystem& file_system, const EngineOpener& open_engine,
                                        EngineOptions options, const CopyDescription& description);

}  // namespace cirrus::storage
