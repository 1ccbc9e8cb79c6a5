#pragma once

#include "runtime/runtime.h"
#include "runtime/task.h"

namespace cirrus::cli {

// Steers the allocator of a server process. While memory has room, the heap keeps its free pages
// and may use huge pages, which nearly halve the cost of a lookup among cached rows. Near the limit
// it returns each page as soon as that is free. Without mimalloc it does nothing.
class HeapControl {
 public:
  // Construct it before any other thread starts.
  HeapControl(size_t memory_bytes, bool may_use_huge_pages);

  Task<> follow_resident_size(Runtime& runtime);

 private:
  void set_huge_pages(bool is_enabled);

  size_t memory_bytes_;
  bool is_using_huge_pages_ = false;
  void* arena_ = nullptr;
  size_t arena_bytes_ = 0;
};

}  // namespace cirrus::cli
