#include "cli/heap_control.h"

#include <mimalloc.h>
#include <sys/mman.h>

#include <memory>
#include <utility>

#include "base/bytes.h"
#include "cli/heap_prefaulter.h"
#include "cli/main_thread_cache.h"
#include "runtime/ticks.h"

// Null in a build without mimalloc, such as one with sanitizers.
#pragma weak mi_collect
#pragma weak mi_manage_os_memory
#pragma weak mi_option_set

namespace cirrus::cli {
namespace {

// Each thread rounds its heap up to huge pages, which costs about 45 MB in all.
constexpr size_t kMinHugePageMemoryBytes = 1 * kGibibyte;
constexpr size_t kArenaAlignmentBytes = 64 * kMebibyte;

// Storage keeps about this much free for large commits, and pages must be released before then.
constexpr size_t kMinFreeBytes = 96 * kMebibyte;

// Resident sizes, as shares of the memory.
constexpr double kMinReleasingLoad = 0.86;
constexpr double kMaxHugePageLoad = 0.6;
constexpr double kMaxRetainingLoad = 0.25;

// The heap counts as growing for this long after the resident size has risen.
constexpr Duration kGrowthDuration = 1s;

constexpr Duration kCacheReleaseInterval = 1s;

// Releasing a part of a huge page splits it. Releasing small pages and faulting them in again stops
// the event loop for milliseconds, which a node far below its limit can avoid.
std::chrono::milliseconds choose_release_delay(double load, bool is_using_huge_pages) {
  if (is_using_huge_pages) return 1h;
  return load <= kMaxRetainingLoad ? 10s : 100ms;
}

void set_release_delay(std::chrono::milliseconds delay) {
  mi_option_set(mi_option_decommit_delay, delay.count());
  mi_option_set(mi_option_segment_decommit_delay, delay.count());
}

}  // namespace

// mimalloc never returns memory for which its own option has requested huge pages, so it gets an
// arena whose advice it does not know. The arena is only address space until it is used.
HeapControl::HeapControl(size_t memory_bytes, bool may_use_huge_pages)
    : memory_bytes_(memory_bytes) {
  if (&mi_manage_os_memory == nullptr) return;
  if (!may_use_huge_pages || memory_bytes < kMinHugePageMemoryBytes) return;
  const size_t arena_bytes = 2 * memory_bytes / kArenaAlignmentBytes * kArenaAlignmentBytes;
  size_t mapped_bytes = arena_bytes + kArenaAlignmentBytes;
  void* address = mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address == MAP_FAILED) return;
  arena_ = std::align(kArenaAlignmentBytes, arena_bytes, address, mapped_bytes);
  arena_bytes_ = arena_bytes;
  set_huge_pages(true);
  mi_manage_os_memory(arena_, arena_bytes_, false, false, true, -1);
}

void HeapControl::set_huge_pages(bool is_enabled) {
  if (arena_ == nullptr || is_enabled == std::exchange(is_using_huge_pages_, is_enabled)) return;
  madvise(arena_, arena_bytes_, is_enabled ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
}

Task<> HeapControl::follow_resident_size(Runtime& runtime) {
  if (&mi_option_set == nullptr) co_return;
  HeapPrefaulter prefaulter;
  size_t previous_resident_bytes = 0;
  Instant growth_end;
  Instant cache_release_time;
  for (bool was_releasing = false;;) {
    if (runtime.get_time() >= cache_release_time) {
      MainThreadCache::release_blocks();
      cache_release_time = runtime.get_time() + kCacheReleaseInterval;
    }
    const size_t resident_bytes = runtime.get_usage().resident_bytes;
    const double load = static_cast<double>(resident_bytes) / static_cast<double>(memory_bytes_);
    const bool is_releasing =
        load >= kMinReleasingLoad || resident_bytes + kMinFreeBytes >= memory_bytes_;
    if (is_releasing || load <= kMaxHugePageLoad) set_huge_pages(!is_releasing);
    set_release_delay(is_releasing ? 0ms : choose_release_delay(load, is_using_huge_pages_));
    if (is_releasing && !was_releasing) mi_collect(true);
    was_releasing = is_releasing;
    if (resident_bytes > std::exchange(previous_resident_bytes, resident_bytes) + kMebibyte) {
      growth_end = runtime.get_time() + kGrowthDuration;
    }
    const bool is_growing = is_using_huge_pages_ && runtime.get_time() < growth_end;
    if (is_growing) prefaulter.prefault_next_pages();
    co_await sleep_until_tick(runtime, is_growing || load > kMaxHugePageLoad ? 20ms : 200ms);
  }
}

}  // namespace cirrus::cli
