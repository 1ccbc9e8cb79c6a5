#pragma once

#include "roles/storage/memory_budget.h"
#include "roles/storage/rows/row_table.h"
#include "roles/storage/storage_options.h"
#include "runtime/task.h"
#include "runtime/wait.h"

namespace cirrus::storage {

// Keeps a row table within its budget: it evicts cached rows, and tells the stream when to pause.
class MemoryManager {
 public:
  MemoryManager(RowTable& rows, const StorageOptions& options)
      : rows_(rows), budget_(options.memory_bytes), slice_row_count_(4 * options.slice_row_count) {}

  const MemoryBudget& get_budget() const { return budget_; }

  bool is_window_full() const { return rows_.get_window_bytes() > budget_.get_max_window_bytes(); }
  bool needs_persistence() const {
    return rows_.get_unpersisted_bytes() > budget_.get_max_unpersisted_bytes();
  }

  void set_index_cache_bytes(size_t byte_count) { budget_.set_index_cache_bytes(byte_count); }

  // Returns whether the budget has changed.
  bool adapt_to_resident_bytes(size_t resident_bytes);

  Suspension wait_for_freed_memory() { return memory_freed_.wait(); }
  void notify_memory_freed() { memory_freed_.notify_all(); }

  // Never returns. Call request_eviction() after the table has grown, or has become evictable.
  Task<> evict_rows();
  void request_eviction() {
    if (rows_.get_memory_bytes() > budget_.get_row_table_bytes()) eviction_needed_.notify_all();
  }

 private:
  RowTable& rows_;
  MemoryBudget budget_;
  size_t slice_row_count_;
  Condition memory_freed_;
  Condition eviction_needed_;
};

}  // namespace cirrus::storage
