#include "roles/storage/rows/memory_manager.h"

namespace cirrus::storage {
namespace {

// These sweeps age every row that is not read meanwhile. Only persistence can free the remainder.
constexpr uint64_t kMaxSweepCount = Row::kMaxUseCount + 2;

}  // namespace

bool MemoryManager::adapt_to_resident_bytes(size_t resident_bytes) {
  const size_t previous_limit = budget_.get_max_unpersisted_bytes();
  budget_.set_table_bytes(rows_.get_memory_bytes());
  budget_.adapt_to_resident_bytes(resident_bytes);
  request_eviction();
  if (budget_.get_max_unpersisted_bytes() == previous_limit) return has_excess_pinned_rows();
  notify_memory_freed();
  return true;
}

Task<> MemoryManager::evict_rows() {
  while (true) {
    co_await eviction_needed_.wait();
    const size_t max_bytes = budget_.get_row_table_bytes();
    const size_t target_bytes = max_bytes - max_bytes / 1024;
    const Version version = rows_.get_evictable_version();
    const bool was_overfull = is_table_overfull();
    const uint64_t last_sweep =
        rows_.get_sweep_count() + (is_eviction_behind() ? kMaxSweepCount : 1);
    while (rows_.get_memory_bytes() > target_bytes && rows_.get_sweep_count() <= last_sweep) {
      rows_.evict(target_bytes, slice_row_count_);
      if (was_overfull) notify_memory_freed();
      co_await wait_for_phase(TurnPhase::next_turn);
    }
    const bool is_exhausted =
        was_overfull && is_table_overfull() && rows_.get_sweep_count() > last_sweep;
    exhausted_version_ = is_exhausted ? version : kNever;
    notify_memory_freed();
    if (rows_.get_memory_bytes() > max_bytes) co_await sleep_for(50ms);
  }
}

}  // namespace cirrus::storage
