#pragma once

#include <cstdlib>

#include "base/allocator_prefetch.h"
#include "base/bytes.h"
#include "runtime/block_cache.h"

namespace cirrus::cli {

// The cache behind operator new on the main thread, which runs the event loop. mimalloc reuses a
// freed block only after all other free blocks of its page, so each allocation would miss the CPU
// cache. Other threads allocate too little to repay the memory of a cache.
class MainThreadCache {
 public:
  // Call it on the main thread.
  static void enable_cache() { is_main_thread_ = true; }

  static void* allocate_block(size_t byte_count) {
    if (void* block = is_main_thread_ ? cache_.take_block(byte_count) : nullptr) return block;
    void* block = std::malloc(Cache::round_up_size(byte_count));
    return block == nullptr ? nullptr : prefetch_next_free_block(block);
  }

  // Requires: `block` is null, or came from allocate_block(byte_count) on any thread.
  static void free_block(void* block, size_t byte_count) {
    if (block == nullptr || (is_main_thread_ && cache_.keep_block(block, byte_count))) return;
    std::free(block);
  }

  // A block that stays in the cache keeps the allocator from releasing its page.
  static void release_blocks() {
    if (is_main_thread_) cache_.release_blocks(std::free);
  }

 private:
  using Cache = BlockCache<32 * kKibibyte, 64 * kKibibyte>;  // A full one holds 2.5 MiB.

  static inline constinit thread_local bool is_main_thread_ = false;
  static inline constinit Cache cache_;
};

}  // namespace cirrus::cli
