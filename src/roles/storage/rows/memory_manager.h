#pragma once

#include "roles/storage/expiry/deadline_index.h"
#include "roles/storage/memory_budget.h"
#include "roles/storage/rows/row_table.h"
#include "roles/storage/storage_options.h"
#include "runtime/task.h"
#include "runtime/wait.h"

namespace cirrus::storage {

// Keeps a row table within its budget: it evicts cached rows, and tells the stream when to pause.
// The unwritten entries of the deadline index count as dirty rows.
class MemoryManager {
 public:
  MemoryManager(RowTable& rows, const DeadlineIndex& deadlines, const StorageOptions& options)
      : rows_(rows),
        deadlines_(deadlines),
        budget_(options.memory_bytes),
        slice_row_count_(4 * options.slice_row_count) {}

  const MemoryBudget& get_budget() const { return budget_; }

  uint64_t get_unpersisted_bytes() const {
    return rows_.get_unpersisted_bytes() + deadlines_.get_memory_bytes();
  }

  // Whether fetches and scans must wait for a batch before they add further deadlines.
  bool has_deadline_backlog() const {
    return deadlines_.get_memory_bytes() > budget_.get_batch_bytes();
  }

  bool is_window_full() const {
    return rows_.get_window_bytes() > budget_.get_max_window_bytes() || has_excess_pinned_rows();
  }
  bool needs_persistence() const { return has_excess_changes() || has_excess_pinned_rows(); }

  // Whether the stream must wait for a batch. The unpersisted bytes include superseded values that
  // eviction can free. A batch that lacks disk space may need a later clear, so the stream then
  // continues as long as eviction keeps the table within its limit.
  bool is_persistence_behind() const {
    return needs_persistence() && (!is_batch_awaiting_space_ || needs_eviction());
  }
  bool is_batch_awaiting_space() const { return is_batch_awaiting_space_; }
  void set_batch_awaiting_space(bool is_awaiting) {
    is_batch_awaiting_space_ = is_awaiting;
    if (is_awaiting) notify_memory_freed();
  }

  // Whether the stream must wait for eviction. That ends even if eviction can free nothing.
  bool is_eviction_behind() const { return is_eviction_urgent() && !is_eviction_exhausted(); }

  void set_index_cache_bytes(size_t byte_count) { budget_.set_index_cache_bytes(byte_count); }

  // Returns whether persistence may have become due.
  bool adapt_to_resident_bytes(size_t resident_bytes);

  Suspension wait_for_freed_memory() { return memory_freed_.wait(); }
  void notify_memory_freed() { memory_freed_.notify_all(); }

  // Never returns. Call request_eviction() after the table has grown, or has become evictable.
  Task<> evict_rows();
  void request_eviction() {
    if (get_unpersisted_bytes() > next_cache_adaptation_bytes_) adapt_value_cache();
    if (!needs_eviction()) return;
    eviction_needed_.notify_all();
    if (get_cached_bytes() > resuming_cached_bytes_) cache_grown_.notify_all();
  }

 private:
  void adapt_value_cache();
  size_t get_table_bytes() const {
    return rows_.get_memory_bytes() + deadlines_.get_memory_bytes();
  }
  size_t get_cached_bytes() const {
    return rows_.get_memory_bytes() -
           std::min(rows_.get_memory_bytes(), rows_.get_unpersisted_bytes());
  }
  bool needs_eviction() const { return get_table_bytes() > budget_.get_row_table_bytes(); }
  bool has_excess_changes() const {
    return get_unpersisted_bytes() > budget_.get_max_unpersisted_bytes();
  }
  bool is_table_overfull() const { return get_table_bytes() > budget_.get_max_row_table_bytes(); }
  // The buffers of a large commit can take the process to its limit while the table is within its
  // own.
  bool is_eviction_urgent() const {
    return is_table_overfull() || (budget_.is_limit_near() && needs_eviction());
  }
  bool is_eviction_exhausted() const { return exhausted_version_ == rows_.get_evictable_version(); }
  // A small change, such as a range clear, can keep rows in memory that it does not count.
  bool has_excess_pinned_rows() const {
    return is_eviction_exhausted() && is_table_overfull() && !has_excess_changes();
  }

  RowTable& rows_;
  const DeadlineIndex& deadlines_;
  MemoryBudget budget_;
  size_t slice_row_count_;
  // The unpersisted bytes at the last sample of the resident size, and those at which the value
  // cache next yields to them.
  size_t sampled_unpersisted_bytes_ = 0;
  size_t next_cache_adaptation_bytes_ = SIZE_MAX;
  // The evictable version at which the last eviction has remained urgent, or kNever.
  Version exhausted_version_ = kNever;
  bool is_batch_awaiting_space_ = false;
  size_t minimal_sample_count_ = 0;  // Consecutive adaptations with minimal limits.
  bool should_empty_cache_ = false;
  Condition memory_freed_;
  Condition eviction_needed_;
  // Ends a pause of the eviction once the cached rows exceed `resuming_cached_bytes_`.
  Condition cache_grown_;
  size_t resuming_cached_bytes_ = SIZE_MAX;
};

}  // namespace cirrus::storage
