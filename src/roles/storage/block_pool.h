#pragma once

#include <array>
#include <cstddef>
#include <vector>

namespace cirrus::storage {

// Keeps freed blocks for reuse. Expiry frees blocks that are scattered over the whole heap, and a
// general allocator then takes several cache misses to free and to reuse each one. The pool lists
// them outside the blocks, so it touches no block and can prefetch the next ones.
class BlockPool {
 public:
  BlockPool() = default;
  BlockPool(const BlockPool&) = delete;
  BlockPool& operator=(const BlockPool&) = delete;
  ~BlockPool();

  void* allocate(size_t size);

  // `size` is that of the allocation. Afterwards the pool retains at most `max_retained_bytes`, or
  // less than before.
  void release(void* block, size_t size, size_t max_retained_bytes);

  size_t get_retained_bytes() const { return retained_bytes_; }

 private:
  // Four sizes for each power of two from 64 bytes to 4 KiB, as in the allocator below.
  static constexpr size_t kSizeClassCount = 25;

  void* take_block(size_t size_class);
  void free_retained_block();

  std::array<std::vector<void*>, kSizeClassCount> blocks_;
  size_t retained_bytes_ = 0;
  size_t next_freed_class_ = 0;
};

}  // namespace cirrus::storage
