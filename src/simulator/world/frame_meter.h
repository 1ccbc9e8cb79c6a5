#pragma once

#include "simulator/world/world_options.h"

namespace cirrus::simulator {

// Prices the frames of one byte stream, which may arrive in pieces of any size.
class FrameMeter {
 public:
  // Returns the cost of handling the frames whose headers end within `bytes`.
  Duration compute_cost(BytesView bytes, const CpuModel& model);

 private:
  Bytes headers_;  // Of the current frame, while they are incomplete.
  size_t skipped_byte_count_ = 0;
};

}  // namespace cirrus::simulator
