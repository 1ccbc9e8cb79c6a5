#pragma once

#include <cstdint>

#include "roles/storage/engine_selection.h"

namespace cirrus::simulator {

// All engines persist through the FileSystem that they are given, and answer a seeded share of
// memory_only reads with would_block. Their checkpoints are not interchangeable.

// An ordered map in memory, with a checksummed journal.
EngineOpener make_model_engine_opener(uint64_t seed);

// RocksDB, with its compactions run on the calling thread after seeded writes.
EngineOpener make_simulated_rocksdb_opener(uint64_t seed);

EngineOpener make_simulated_native_opener(uint64_t seed);

// Selects between the two production engines as a server does.
EngineOpener make_simulated_opener(EngineFormat new_format, uint64_t seed);

// The same, and copies with rows in RocksDB have an EngineConversion.
EngineOpener make_simulated_converting_opener(EngineFormat new_format, uint64_t seed);

// Makes the conversions of `open_engine` take small steps with seeded pauses, so that a copy with
// few rows stays half-converted long enough to meet faults.
EngineOpener slow_down_conversions(EngineOpener open_engine, uint64_t seed);

}  // namespace cirrus::simulator
