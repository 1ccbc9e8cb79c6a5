#pragma once

#include <algorithm>
#include <cstdint>

#include "base/bytes.h"

namespace cirrus::storage {

inline constexpr size_t kCacheLineBytes = 64;

// Starts to load the bytes into the CPU cache. The hardware prefetcher takes over after 1 KiB.
inline void prefetch_bytes(const void* address, size_t size) {
  const auto begin = reinterpret_cast<uintptr_t>(address);
  const uintptr_t end = begin + std::min(size, kKibibyte);
  for (uintptr_t line = begin & ~(kCacheLineBytes - 1); line < end; line += kCacheLineBytes) {
    __builtin_prefetch(static_cast<const char*>(address) + static_cast<ptrdiff_t>(line - begin));
  }
}

}  // namespace cirrus::storage
