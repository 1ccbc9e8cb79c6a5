#include "roles/storage/rows/memory_manager.h"

#include "base/probe.h"

namespace cirrus::storage {
namespace {

// A few thousand popular rows keep most pages of the row heap resident. So if minimal limits leave
// the process at its ceiling for this many adaptations (5 s), those rows are evicted too.
constexpr size_t kMaxMinimalSampleCount = 250;

// A sweep that leaves the table above its limit is followed by a pause, because the next one would
// probably free little. Loads can add a third of a small node's memory in that time, so the pause
// ends once the cached rows have grown by this fraction of the limit.
constexpr Duration kEvictionPause = 50ms;
constexpr size_t kResumingGrowthDivisor = 64;

}  // namespace

bool MemoryManager::adapt_to_resident_bytes(size_t resident_bytes) {
  const size_t previous_limit = budget_.get_max_unpersisted_bytes();
  sampled_unpersisted_bytes_ = get_unpersisted_bytes();
  budget_.set_table_bytes(get_table_bytes());
  const size_t cache_bytes = rows_.get_value_cache().get_memory_bytes();
  budget_.adapt_to_resident_bytes(resident_bytes - std::min(resident_bytes, cache_bytes));
  minimal_sample_count_ = budget_.are_limits_minimal() ? minimal_sample_count_ + 1 : 0;
  if (minimal_sample_count_ == kMaxMinimalSampleCount) {
    should_empty_cache_ = true;
    eviction_needed_.notify_all();
  }
  adapt_value_cache();
  request_eviction();
  if (budget_.get_max_unpersisted_bytes() == previous_limit) return has_excess_pinned_rows();
  notify_memory_freed();
  return true;
}

// The two caches divide the keys in proportion to their capacities. A byte of rows counts a
// quarter, because rows are larger, and also hold the cached ranges.
//
// The changes of one commit can take a third of a small node before the next sample, and rarely fit
// the blocks of the rows that they evict.
void MemoryManager::adapt_value_cache() {
  constexpr size_t kAdaptationsPerCache = 64;
  const size_t current_bytes = std::max(get_unpersisted_bytes(), sampled_unpersisted_bytes_);
  next_cache_adaptation_bytes_ =
      current_bytes + budget_.get_max_value_cache_bytes() / kAdaptationsPerCache;
  const size_t sampled_capacity = budget_.get_value_cache_bytes();
  const size_t capacity_bytes =
      sampled_capacity - std::min(sampled_capacity, current_bytes - sampled_unpersisted_bytes_);
  const size_t table_bytes = budget_.get_row_table_bytes();
  const size_t row_bytes = table_bytes - std::min(table_bytes, get_unpersisted_bytes());
  const size_t total_bytes = std::max<size_t>(capacity_bytes + row_bytes / 4, 1);
  rows_.set_value_cache_limits(
      capacity_bytes, static_cast<double>(capacity_bytes) / static_cast<double>(total_bytes));
}

Task<> MemoryManager::evict_rows() {
  while (true) {
    if (!should_empty_cache_) co_await eviction_needed_.wait();
    const bool is_emptying = std::exchange(should_empty_cache_, false);
    if (is_emptying) CIRRUS_PROBE("storage empties its cache to free pages");
    const size_t max_bytes = budget_.get_row_table_bytes();
    const size_t target_bytes = is_emptying ? 0 : max_bytes - max_bytes / 1024;
    const Version version = rows_.get_evictable_version();
    const bool was_urgent = is_eviction_urgent();
    const uint64_t last_sweep =
        rows_.get_sweep_count() +
        (is_emptying || is_eviction_behind() ? RowTable::kMaxSweepCount : 1);
    while (get_table_bytes() > target_bytes && rows_.get_sweep_count() <= last_sweep) {
      rows_.evict(target_bytes - std::min(target_bytes, deadlines_.get_memory_bytes()),
                  slice_row_count_);
      if (was_urgent) notify_memory_freed();
      co_await wait_for_phase(TurnPhase::next_turn);
    }
    const bool is_exhausted =
        was_urgent && is_eviction_urgent() && rows_.get_sweep_count() > last_sweep;
    exhausted_version_ = is_exhausted ? version : kNever;
    notify_memory_freed();
    if (get_table_bytes() <= max_bytes) continue;
    resuming_cached_bytes_ = get_cached_bytes() + max_bytes / kResumingGrowthDivisor;
    co_await cache_grown_.wait(kEvictionPause);
  }
}

}  // namespace cirrus::storage
