#pragma once

#include "roles/storage/persistence/engine.h"

namespace cirrus::native_engine {

// The sizes with which the engine writes. They follow from its memory, the size of its data and the
// free disk space, and readers depend on none of them. All but the block sizes are weights; see
// SectionRecord.
struct Layout {
  Layout(const EngineOptions& options, uint64_t total_weight, uint64_t free_bytes = UINT64_MAX);

  uint64_t batch_bytes = 0;
  uint64_t index_memory_bytes = 0;
  uint64_t table_bytes = 0;
  uint64_t section_bytes = 0;
  uint64_t upper_block_bytes = 0;
  uint64_t lower_block_bytes = 0;  // Of the middle and base runs.
  bool should_compress_base = false;
};

}  // namespace cirrus::native_engine
