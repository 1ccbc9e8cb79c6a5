#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <new>

namespace cirrus {

// Keeps one thread's freed memory blocks, and reuses the most recent one, which is probably still
// in the CPU cache. Only an event loop's thread should use it: the blocks leak when a thread ends.
class BlockCache {
 public:
  void* allocate_block(size_t byte_count) {
    if (byte_count > kMaxBlockBytes) return ::operator new(byte_count);
    const size_t index = get_class_index(byte_count);
    SizeClass& size_class = size_classes_[index];
    FreeBlock* block = size_class.first_block;
    if (block == nullptr) return ::operator new((index + 1) * kStepBytes);
    size_class.first_block = block->next_block;
    __builtin_prefetch(block->next_block);
    --size_class.block_count;
    return block;
  }

  void free_block(void* block, size_t byte_count) {
    if (byte_count > kMaxBlockBytes) return ::operator delete(block);
    SizeClass& size_class = size_classes_[get_class_index(byte_count)];
    if (size_class.block_count == kMaxBlocksPerClass) return ::operator delete(block);
    size_class.first_block = new (block) FreeBlock{size_class.first_block};
    ++size_class.block_count;
  }

 private:
  static constexpr size_t kStepBytes = 64;
  static constexpr size_t kMaxBlockBytes = 1024;
  // AddressSanitizer must see every free. Otherwise a full cache holds 4.5 MB.
  static constexpr uint32_t kMaxBlocksPerClass = __has_feature(address_sanitizer) ? 0 : 512;

  struct FreeBlock {
    FreeBlock* next_block;
  };
  struct SizeClass {
    FreeBlock* first_block = nullptr;
    uint32_t block_count = 0;
  };

  static size_t get_class_index(size_t byte_count) { return (byte_count - 1) / kStepBytes; }

  std::array<SizeClass, kMaxBlockBytes / kStepBytes> size_classes_{};
};

// A base class for the objects and coroutine frames that each request allocates.
class CacheAllocated {
 public:
  // NOLINTNEXTLINE(misc-new-delete-overloads): the matching operator is the sized one.
  static void* operator new(size_t byte_count) { return cache_.allocate_block(byte_count); }
  static void operator delete(void* block, size_t byte_count) {
    cache_.free_block(block, byte_count);
  }

 private:
  static inline constinit thread_local BlockCache cache_;
};

}  // namespace cirrus
