#pragma once

// The project's own storage engine. docs/design/native-engine.md describes it.

#include "roles/storage/native/files/environment.h"
#include "roles/storage/native/files/manifest.h"
#include "roles/storage/persistence/engine.h"

namespace cirrus {

// The EngineOpener for the operating system's files, below the file system's access path.
Result<std::shared_ptr<Engine>> open_native_engine(FileSystem& file_system,
                                                   const EngineOptions& options);

// Takes its files, threads and pacing from `environment`.
Result<std::shared_ptr<Engine>> open_native_engine_in(
    std::shared_ptr<native_engine::Environment> environment, const EngineOptions& options);

}  // namespace cirrus
