#pragma once

#include <algorithm>

#include "base/bytes.h"

namespace cirrus::storage {

// Divides a node's memory. The remainder covers the allocator and connection buffers.
class MemoryBudget {
 public:
  explicit MemoryBudget(size_t memory_bytes)
      : memory_bytes_(memory_bytes),
        data_bytes_(memory_bytes - std::min(kMaxProcessOverheadBytes, memory_bytes / 5)),
        usable_bytes_(data_bytes_) {}

  // Fragmentation, large messages and other roles take memory that the row table does not count.
  // As the process's resident size goes from 88% to 96% of the memory, the table's limits fall to
  // an eighth. Only so deep an eviction empties whole pages of the allocator.
  void adapt_to_resident_bytes(size_t resident_bytes) {
    const double load = static_cast<double>(resident_bytes) / static_cast<double>(memory_bytes_);
    const double share = std::clamp((0.97 - load) / (0.97 - 0.88), 0.125, 1.0);
    usable_bytes_ = static_cast<size_t>(share * static_cast<double>(data_bytes_));
  }

  size_t get_block_cache_bytes() const { return data_bytes_ / 100 * 8; }
  size_t get_row_table_bytes() const { return usable_bytes_ / 100 * 76; }

  // Parts of the row table. Dirty rows form batches of the first size. Above the second the read
  // window shrinks. When both together reach the third, the node stops reading its stream.
  size_t get_batch_bytes() const { return std::min(usable_bytes_ / 100 * 20, 512 * kMebibyte); }
  size_t get_max_window_bytes() const { return usable_bytes_ / 100 * 40; }
  size_t get_max_unpersisted_bytes() const { return usable_bytes_ / 100 * 70; }

 private:
  // Code, thread stacks and the engine's file buffers.
  static constexpr size_t kMaxProcessOverheadBytes = 64 * kMebibyte;

  size_t memory_bytes_;
  size_t data_bytes_;
  size_t usable_bytes_;
};

}  // namespace cirrus::storage
