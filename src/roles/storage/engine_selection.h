#pragma once

#include "roles/storage/persistence/engine.h"

namespace cirrus {

enum class EngineFormat : uint8_t { rocksdb, native };

struct EngineOpeners {
  EngineOpener rocksdb;
  EngineOpener native;
};

// Invariant: a directory is only ever opened by the engine that wrote it. `new_format` decides only
// where there is no engine yet, so a node may hold, receive and recover copies of both formats.
// A directory with the manifests of both engines is data_corrupt.
EngineOpener make_selecting_opener(EngineOpeners openers, EngineFormat new_format);

// make_selecting_opener() for the operating system's files.
EngineOpener make_production_opener(EngineFormat new_format);

// Whether `path` names a file with rows of either engine.
bool is_engine_table_path(std::string_view path);

}  // namespace cirrus
