#pragma once

#include <initializer_list>

#include "base/checksum.h"
#include "roles/storage/native/run_set.h"
#include "roles/storage/persistence/missed_blocks.h"

namespace cirrus::native_engine {

// The bit of SearchProgress::skipped_mask for a run or a cursor. Those without one are never
// skipped.
inline uint64_t get_mask_bit(size_t index) { return index < 64 ? uint64_t{1} << index : 0; }

// Returns the progress of the earlier attempts at the read that `parameters` identify, or null
// outside of an attempt. Invariant: it is empty unless they have read the same runs.
inline SearchProgress* find_search_progress(const RunSet& runs,
                                            std::initializer_list<BytesView> parameters) {
  MissedBlocks* blocks = MissedBlocks::get_current();
  if (blocks == nullptr) return nullptr;
  uint64_t search_id = runs.get_state_id();
  for (const BytesView bytes : parameters) search_id = compute_checksum(bytes, search_id);
  SearchProgress& progress = blocks->get_search_progress();
  if (std::exchange(progress.search_id, search_id) != search_id) progress.skipped_mask = 0;
  return &progress;
}

}  // namespace cirrus::native_engine
