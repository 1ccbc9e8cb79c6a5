#pragma once

#include "roles/storage/native/run_set.h"
#include "roles/storage/persistence/missed_blocks.h"

namespace cirrus::native_engine {

// The bit of a mask of SearchProgress for a run or a cursor. Those without one are never skipped.
inline uint64_t get_mask_bit(size_t index) { return index < 64 ? uint64_t{1} << index : 0; }

// Returns the progress of the earlier attempts at the read whose parameters have `read_hash`, or
// `unshared` outside of an attempt. Invariant: it is empty unless they have read the same runs.
inline SearchProgress& find_search_progress(const RunSet& runs, uint64_t read_hash,
                                            SearchProgress& unshared) {
  MissedBlocks* blocks = MissedBlocks::get_current();
  if (blocks == nullptr) return unshared;
  SearchProgress& progress = blocks->get_search_progress();
  if (progress.state_id != runs.get_state_id() || progress.read_hash != read_hash) {
    progress = {runs.get_state_id(), read_hash};
  }
  return progress;
}

}  // namespace cirrus::native_engine
