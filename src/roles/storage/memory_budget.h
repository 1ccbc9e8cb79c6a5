#pragma once

#include <algorithm>

#include "base/bytes.h"

namespace cirrus::storage {

// Divides a node's memory. The remainder covers the allocator and connection buffers.
class MemoryBudget {
 public:
  explicit MemoryBudget(size_t memory_bytes)
      : memory_bytes_(memory_bytes), usable_bytes_(memory_bytes) {}

  // Fragmentation and large messages take memory that the row table does not count. As the
  // process's resident size goes from 90% to 100% of the memory, the table's limits halve.
  void adapt_to_resident_bytes(size_t resident_bytes) {
    const size_t threshold_bytes = memory_bytes_ / 10 * 9;
    const size_t excess_bytes =
        std::clamp(resident_bytes, threshold_bytes, memory_bytes_) - threshold_bytes;
    usable_bytes_ = memory_bytes_ - 5 * excess_bytes;
  }

  size_t get_block_cache_bytes() const { return memory_bytes_ / 100 * 8; }
  size_t get_row_table_bytes() const { return usable_bytes_ / 100 * 80; }

  // Parts of the row table. Dirty rows form batches of the first size. Above the second the read
  // window shrinks. When both together reach the third, the node stops reading its stream.
  size_t get_batch_bytes() const { return std::min(usable_bytes_ / 100 * 20, 512 * kMebibyte); }
  size_t get_max_window_bytes() const { return usable_bytes_ / 100 * 40; }
  size_t get_max_unpersisted_bytes() const { return usable_bytes_ / 100 * 72; }

 private:
  size_t memory_bytes_;
  size_t usable_bytes_;
};

}  // namespace cirrus::storage
