#pragma once

#include "roles/storage/persistence/engine.h"

namespace cirrus {

enum class EngineFormat : uint8_t { rocksdb, native };

struct EngineOpeners {
  EngineOpener rocksdb;
  EngineOpener native;
};

// Invariant: files are only ever opened by the engine that wrote them. `new_format` decides only
// where there is no engine yet, so a node may hold, receive and recover copies of both formats, and
// half-converted ones. With `should_convert`, a copy with rows in RocksDB has an EngineConversion.
EngineOpener make_selecting_opener(EngineOpeners openers, EngineFormat new_format,
                                   bool should_convert);

// make_selecting_opener() for the operating system's files. It converts if `format` is native.
EngineOpener make_production_opener(EngineFormat format);

// Whether `path` names a file with rows of either engine.
bool is_engine_table_path(std::string_view path);

}  // namespace cirrus
