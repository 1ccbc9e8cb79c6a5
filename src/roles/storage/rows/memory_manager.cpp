#include "roles/storage/rows/memory_manager.h"

namespace cirrus::storage {

bool MemoryManager::adapt_to_resident_bytes(size_t resident_bytes) {
  const size_t previous_limit = budget_.get_max_unpersisted_bytes();
  budget_.adapt_to_resident_bytes(resident_bytes);
  request_eviction();
  if (budget_.get_max_unpersisted_bytes() == previous_limit) return false;
  notify_memory_freed();
  return true;
}

Task<> MemoryManager::evict_rows() {
  while (true) {
    co_await eviction_needed_.wait();
    const size_t max_bytes = budget_.get_row_table_bytes();
    const size_t target_bytes = max_bytes - max_bytes / 1024;
    // After a whole sweep without progress, only persistence or time can free a row.
    size_t fruitless_row_count = 0;
    while (rows_.get_memory_bytes() > target_bytes && fruitless_row_count < rows_.get_row_count()) {
      const size_t removed_count = rows_.evict(target_bytes, slice_row_count_);
      fruitless_row_count = removed_count > 0 ? 0 : fruitless_row_count + slice_row_count_;
      co_await wait_for_phase(TurnPhase::next_turn);
    }
    if (rows_.get_memory_bytes() > max_bytes) co_await sleep_for(50ms);
  }
}

}  // namespace cirrus::storage
