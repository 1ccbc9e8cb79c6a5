#include "roles/storage/block_pool.h"

#include <sanitizer/asan_interface.h>

#include <bit>
#include <new>

#include "roles/storage/row.h"

namespace cirrus::storage {
namespace {

constexpr size_t kMinBlockBytes = 64;
constexpr size_t kPrefetchDistance = 2;

size_t get_size_class(size_t size) {
  if (size <= kMinBlockBytes) return 0;
  const size_t shift = std::bit_width(size - 1) - 3;
  return 4 * (shift - 4) + ((size - 1) >> shift) - 3;
}

size_t get_block_bytes(size_t size_class) { return (4 + size_class % 4) << (4 + size_class / 4); }

}  // namespace

BlockPool::~BlockPool() {
  while (retained_bytes_ > 0) free_retained_block();
}

void* BlockPool::allocate(size_t size) {
  const size_t size_class = get_size_class(size);
  if (size_class >= kSizeClassCount) return ::operator new(size);
  const std::vector<void*>& blocks = blocks_[size_class];
  if (blocks.empty()) return ::operator new(get_block_bytes(size_class));
  if (blocks.size() > kPrefetchDistance) {
    prefetch_bytes(blocks[blocks.size() - 1 - kPrefetchDistance], get_block_bytes(size_class));
  }
  return take_block(size_class);
}

void BlockPool::release(void* block, size_t size, size_t max_retained_bytes) {
  const size_t size_class = get_size_class(size);
  if (size_class < kSizeClassCount &&
      retained_bytes_ + get_block_bytes(size_class) <= max_retained_bytes) {
    ASAN_POISON_MEMORY_REGION(block, get_block_bytes(size_class));
    blocks_[size_class].push_back(block);
    retained_bytes_ += get_block_bytes(size_class);
    return;
  }
  ::operator delete(block);
  if (retained_bytes_ > 0) free_retained_block();
}

void* BlockPool::take_block(size_t size_class) {
  void* block = blocks_[size_class].back();
  blocks_[size_class].pop_back();
  retained_bytes_ -= get_block_bytes(size_class);
  ASAN_UNPOISON_MEMORY_REGION(block, get_block_bytes(size_class));
  return block;
}

// The classes take turns, so that sizes that are no longer in use do not keep the pool full.
void BlockPool::free_retained_block() {
  do {
    next_freed_class_ = (next_freed_class_ + 1) % kSizeClassCount;
  } while (blocks_[next_freed_class_].empty());
  ::operator delete(take_block(next_freed_class_));
}

}  // namespace cirrus::storage
