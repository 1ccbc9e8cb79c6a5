#include "roles/storage/rows/row_heap.h"

#include <mimalloc.h>

#include <new>

#include "base/allocator_prefetch.h"
#include "base/assert.h"

// Null in a build without mimalloc, such as one with sanitizers.
#pragma weak mi_free
#pragma weak mi_heap_alloc_new
#pragma weak mi_heap_new

namespace cirrus::storage {

// Only its thread may allocate from a heap. Blocks stay valid after that thread has ended.
void* allocate_row_memory(size_t byte_count) {
  if (&mi_heap_new == nullptr) return ::operator new(byte_count);
  static constinit thread_local mi_heap_t* heap = nullptr;
  if (heap == nullptr) {
    heap = mi_heap_new();
    CIRRUS_ASSERT(heap != nullptr, "mi_heap_new: out of memory");
  }
  return prefetch_next_free_block(mi_heap_alloc_new(heap, byte_count));
}

void free_row_memory(void* address) {
  &mi_heap_new == nullptr ? ::operator delete(address) : mi_free(address);
}

}  // namespace cirrus::storage
