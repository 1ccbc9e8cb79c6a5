#pragma once

#include "roles/storage/persistence/engine.h"

namespace cirrus::simulator {

// Holds all rows in memory and journals each batch, so that disk faults act on it. It is for one
// thread, and finds damage when it is opened or verified.
Result<std::shared_ptr<Engine>> open_model_engine(FileSystem& file_system,
                                                  const EngineOptions& options);

}  // namespace cirrus::simulator
