#include "cli/heap_prefaulter.h"

#include <mimalloc.h>
#include <sys/mman.h>

#include <cstdint>
#include <utility>

#include "base/bytes.h"

#pragma weak mi_free
#pragma weak mi_malloc

namespace cirrus::cli {
namespace {

constexpr size_t kHugePageBytes = 2 * kMebibyte;
// Above 16 MiB, mimalloc would give the block a segment of its own.
constexpr size_t kPrefaultBytes = 12 * kMebibyte;

}  // namespace

// A large allocation lands where the heap will grow, unless as much is free within the heap.
void HeapPrefaulter::prefault_next_pages() {
  void* const block = mi_malloc(kPrefaultBytes);
  const std::scoped_lock lock(mutex_);
  requested_address_ =
      static_cast<char*>(block) - reinterpret_cast<uintptr_t>(block) % kHugePageBytes;
  mi_free(block);
  has_request_.notify_one();
}

// The advice changes no contents, so the allocator may use the pages meanwhile. If it fails, as it
// does before Linux 5.14, the pages are mapped at their first use.
void HeapPrefaulter::serve_requests(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (has_request_.wait(lock, stop_token, [this] { return requested_address_ != nullptr; })) {
    char* const address = std::exchange(requested_address_, nullptr);
    lock.unlock();
    // Each call locks the address space, so it covers only one page.
    for (size_t offset = 0; offset < kPrefaultBytes; offset += kHugePageBytes) {
      madvise(address + offset, kHugePageBytes, MADV_POPULATE_WRITE);
    }
    lock.lock();
  }
}

}  // namespace cirrus::cli
