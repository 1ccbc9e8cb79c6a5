#pragma once

#include <cstddef>

namespace cirrus {

// Contiguous address space outside the heap. A page becomes resident at its first use, and the
// owner can return a suffix of the pages at once.
class PageArena {
 public:
  explicit PageArena(size_t byte_count);
  PageArena(const PageArena&) = delete;
  PageArena& operator=(const PageArena&) = delete;
  ~PageArena();

  char* get_data() const { return data_; }

  // Zero if the process has no address space for the arena.
  size_t get_size() const { return size_; }

  // Discards the content from `offset` on, and frees its whole pages.
  void release_suffix(size_t offset);

 private:
  char* data_ = nullptr;
  size_t size_ = 0;
};

}  // namespace cirrus
