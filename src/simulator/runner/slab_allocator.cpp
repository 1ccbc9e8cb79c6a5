#include "simulator/runner/slab_allocator.h"

#include <sys/mman.h>

#include <utility>

namespace cirrus::simulator {

void SlabAllocator::enable() {
  void* region = mmap(nullptr, kRegionBytes, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (region == MAP_FAILED) return;
  madvise(region, kRegionBytes, MADV_HUGEPAGE);
  region_ = static_cast<char*>(region);
  is_enabled_ = true;
}

void* SlabAllocator::allocate_from_slab(size_t size_class) {
  const size_t block_bytes = get_class_bytes(size_class);
  UnusedSpan& span = unused_spans_[size_class];
  if (span.offset + block_bytes > span.end_offset) {
    if (used_bytes_ == kRegionBytes) return std::malloc(block_bytes);
    size_classes_[used_bytes_ / kSlabBytes] = static_cast<uint8_t>(size_class);
    span = {used_bytes_, used_bytes_ + kSlabBytes};
    used_bytes_ += kSlabBytes;
  }
  return region_ + std::exchange(span.offset, span.offset + block_bytes);
}

}  // namespace cirrus::simulator
