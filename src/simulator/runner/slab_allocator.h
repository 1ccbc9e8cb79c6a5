#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <new>

namespace cirrus::simulator {

// Reuses small blocks in LIFO order, so that the short-lived frames and messages of all simulated
// processes share few cache lines and huge pages. It never returns memory. Larger blocks, and those
// of other threads, come from malloc(). journal/simulator.md has its gain over mimalloc alone.
class SlabAllocator {
 public:
  // Makes the calling thread use slabs from now on, if their address range can be reserved.
  void enable();

  void* allocate(size_t size) {
    if (size > kMaxBlockBytes || !is_enabled_) return std::malloc(size);
    const size_t size_class = find_size_class(size);
    FreeBlock* block = free_lists_[size_class];
    if (block == nullptr) return allocate_from_slab(size_class);
    free_lists_[size_class] = block->next;
    __builtin_prefetch(block->next);
    return block;
  }

  // Leaks a slab's block on another thread. The only such thread is RocksDB's idle timer.
  void deallocate(void* pointer) {
    if (!owns_block(pointer)) return std::free(pointer);
    if (!is_enabled_) return;
    FreeBlock*& head = free_lists_[get_size_class(pointer)];
    head = new (pointer) FreeBlock{head};
  }

  bool owns_block(const void* pointer) const {
    return region_ != nullptr && get_offset(pointer) < kRegionBytes;
  }

  // Requires: owns_block(pointer).
  size_t get_block_size(const void* pointer) const {
    return get_class_bytes(get_size_class(pointer));
  }

 private:
  struct FreeBlock {
    FreeBlock* next = nullptr;
  };

  // The part of a size class's newest slab that has never been allocated.
  struct UnusedSpan {
    size_t offset = 0;
    size_t end_offset = 0;
  };

  // Sizes are rounded up to the fine step, and above kFineClassCount such steps to the coarse one.
  static constexpr size_t kFineStepBytes = 16;
  static constexpr size_t kFineClassCount = 128;
  static constexpr size_t kCoarseStepBytes = 256;
  static constexpr size_t kMaxBlockBytes = size_t{1} << 15;
  static constexpr size_t kSizeClassCount = kFineClassCount + kMaxBlockBytes / kCoarseStepBytes;
  static constexpr size_t kSlabBytes = size_t{1} << 16;
  static constexpr size_t kRegionBytes = size_t{1} << 36;

  static size_t find_size_class(size_t size) {
    const size_t last_offset = size == 0 ? 0 : size - 1;
    return last_offset < kFineClassCount * kFineStepBytes
               ? last_offset / kFineStepBytes
               : kFineClassCount + last_offset / kCoarseStepBytes;
  }

  static size_t get_class_bytes(size_t size_class) {
    return size_class < kFineClassCount ? (size_class + 1) * kFineStepBytes
                                        : (size_class - kFineClassCount + 1) * kCoarseStepBytes;
  }

  void* allocate_from_slab(size_t size_class);

  size_t get_offset(const void* pointer) const {
    return reinterpret_cast<uintptr_t>(pointer) - reinterpret_cast<uintptr_t>(region_);
  }
  size_t get_size_class(const void* pointer) const {
    return size_classes_[get_offset(pointer) / kSlabBytes];
  }

  static inline thread_local bool is_enabled_ = false;
  char* region_ = nullptr;
  size_t used_bytes_ = 0;
  std::array<FreeBlock*, kSizeClassCount> free_lists_{};
  std::array<UnusedSpan, kSizeClassCount> unused_spans_{};
  std::array<uint8_t, kRegionBytes / kSlabBytes> size_classes_{};  // Of each slab.
};

}  // namespace cirrus::simulator
