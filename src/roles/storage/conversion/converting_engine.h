#pragma once

// An Engine over a directory that holds RocksDB (the source), the native engine (the target), or
// both. docs/design/engine-conversion.md describes it.

#include "roles/storage/conversion/engine_pair.h"

namespace cirrus::conversion {

// `state` is that of the source, if `engines` has both. Only with `should_convert` does the result
// have an EngineConversion. Without a source, it removes the files that one has left.
std::shared_ptr<Engine> make_converting_engine(FileSystem& file_system, EngineOptions options,
                                               EngineOpener open_target, EnginePair engines,
                                               ConversionState state, bool should_convert);

}  // namespace cirrus::conversion
