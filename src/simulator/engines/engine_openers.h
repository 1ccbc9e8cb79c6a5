#pragma once

#include <cstdint>

#include "roles/storage/persistence/engine.h"

namespace cirrus::simulator {

// Both engines persist through the FileSystem that they are given, and answer a seeded share of
// memory_only reads with would_block. Their checkpoints are not interchangeable.

// An ordered map in memory, with a checksummed journal.
EngineOpener make_model_engine_opener(uint64_t seed);

// The production engine, with its compactions run on the calling thread after seeded writes.
EngineOpener make_simulated_rocksdb_opener(uint64_t seed);

}  // namespace cirrus::simulator
