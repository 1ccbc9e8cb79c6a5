#pragma once

#include <optional>

#include "base/error.h"

namespace cirrus {

// A step has changed no row, and may succeed later. The message names the cause.
inline constexpr ErrorCode kConversionDeferred = ErrorCode::would_block;

// The conversion of an open Engine to another format. It changes no row that the engine returns.
class EngineConversion {
 public:
  virtual ~EngineConversion() = default;

  // Estimates the bytes of the rows in the old format. Returns nothing once the conversion is
  // complete. It never blocks.
  virtual std::optional<uint64_t> get_unconverted_bytes() const = 0;

  // Converts about `max_bytes` of rows, and returns their size. It blocks, and runs on the thread
  // of Engine::run_compaction_step(). Any error but kConversionDeferred is a failure of the engine.
  virtual Result<uint64_t> run_conversion_step(uint64_t max_bytes) = 0;
};

}  // namespace cirrus
