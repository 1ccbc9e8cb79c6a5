#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <new>

namespace cirrus {

// Keeps one thread's freed memory blocks, and reuses the most recent one, which is probably still
// in the CPU cache. It holds at most `kMaxClassBytes` of each size class, and leaks them when it is
// destroyed. Every block must have been allocated with round_up_size() of its byte count.
template <size_t kMaxBlockBytes, size_t kMaxClassBytes>
class BlockCache {
 public:
  // The size classes are those of mimalloc, so the rounding wastes no further memory.
  static constexpr size_t round_up_size(size_t byte_count) {
    if (byte_count > kMaxBlockBytes) return byte_count;
    return (get_last_offset(byte_count) | ((size_t{1} << get_step_bits(byte_count)) - 1)) + 1;
  }

  // Returns null if the cache has no block for `byte_count`.
  void* take_block(size_t byte_count) {
    if (byte_count > kMaxBlockBytes) return nullptr;
    SizeClass& size_class = size_classes_[get_class_index(byte_count)];
    FreeBlock* block = size_class.first_block;
    if (block == nullptr) return nullptr;
    size_class.first_block = block->next_block;
    __builtin_prefetch(block->next_block);
    size_class.byte_count -= round_up_size(byte_count);
    return block;
  }

  // Returns false if the caller must free `block`. AddressSanitizer must see every free.
  bool keep_block(void* block, size_t byte_count) {
    if (byte_count > kMaxBlockBytes || __has_feature(address_sanitizer)) return false;
    SizeClass& size_class = size_classes_[get_class_index(byte_count)];
    if (size_class.byte_count + round_up_size(byte_count) > kMaxClassBytes) return false;
    size_class.first_block = new (block) FreeBlock{size_class.first_block};
    size_class.byte_count += round_up_size(byte_count);
    return true;
  }

  void release_blocks(void (*free_block)(void*)) {
    for (SizeClass& size_class : size_classes_) {
      while (FreeBlock* block = size_class.first_block) {
        size_class.first_block = block->next_block;
        free_block(block);
      }
      size_class.byte_count = 0;
    }
  }

 private:
  struct FreeBlock {
    FreeBlock* next_block;
  };
  struct SizeClass {
    FreeBlock* first_block = nullptr;
    size_t byte_count = 0;
  };

  static constexpr size_t get_last_offset(size_t byte_count) {
    return byte_count == 0 ? 0 : byte_count - 1;
  }

  // Classes are 16 bytes apart up to 128 bytes. Each further doubling has four.
  static constexpr size_t get_step_bits(size_t byte_count) {
    return std::bit_width(get_last_offset(byte_count) | 127) - 3;
  }

  static constexpr size_t get_class_index(size_t byte_count) {
    const size_t step_bits = get_step_bits(byte_count);
    return 4 * (step_bits - 4) + (get_last_offset(byte_count) >> step_bits);
  }

  std::array<SizeClass, get_class_index(kMaxBlockBytes) + 1> size_classes_{};
};

// A base class for the objects and coroutine frames that each request allocates. Only an event
// loop's thread should use it.
class CacheAllocated {
 public:
  // NOLINTNEXTLINE(misc-new-delete-overloads): the matching operator is the sized one.
  static void* operator new(size_t byte_count) {
    void* block = cache_.take_block(byte_count);
    return block != nullptr ? block : ::operator new(Cache::round_up_size(byte_count));
  }
  static void operator delete(void* block, size_t byte_count) {
    if (!cache_.keep_block(block, byte_count)) ::operator delete(block);
  }

 private:
  using Cache = BlockCache<1024, 256 * 1024>;  // A full one holds 5 MiB.

  static inline constinit thread_local Cache cache_;
};

}  // namespace cirrus
