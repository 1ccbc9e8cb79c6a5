#include "base/page_arena.h"

#include <sys/mman.h>
#include <unistd.h>

namespace cirrus {

PageArena::PageArena(size_t byte_count) {
  if (byte_count == 0) return;
  void* address = mmap(nullptr, byte_count, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address == MAP_FAILED) return;
  data_ = static_cast<char*>(address);
  size_ = byte_count;
  // The first touch of a huge page can stop its thread for milliseconds.
  madvise(data_, size_, MADV_NOHUGEPAGE);
}

PageArena::~PageArena() {
  if (data_ != nullptr) munmap(data_, size_);
}

void PageArena::release_suffix(size_t offset) {
  const auto page_bytes = static_cast<size_t>(getpagesize());
  const size_t begin = (offset + page_bytes - 1) / page_bytes * page_bytes;
  if (begin < size_) madvise(data_ + begin, size_ - begin, MADV_DONTNEED);
}

}  // namespace cirrus
