#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/checksum.h"

namespace cirrus::storage {

// Estimates the reuse distance of the reads that a full cache misses: the bytes of all misses since
// the last one of the same key. A large scan with a greater distance than the cache's size would
// displace other rows and be evicted before its next use, however often it is repeated.
class MissHistory {
 public:
  // It records nothing until the first call, and forgets everything when it grows.
  void adapt_to_cache(size_t cache_bytes) {
    const size_t count = std::min(cache_bytes / kCacheBytesPerEntry, kMaxEntryCount);
    if (count > 2 * entries_.size()) entries_.assign(count, {});
    tick_bytes_ = std::max(tick_bytes_, cache_bytes / kTicksPerCache);
  }

  bool is_recording() const { return !entries_.empty(); }
  uint64_t get_miss_count() const { return miss_count_; }

  // `byte_count` is the memory that the result would take. Returns whether it is probably worth
  // keeping. A small result saves more engine reads for each byte, so it may have a greater
  // distance.
  bool record_miss(BytesView key, size_t byte_count) {
    if (!is_recording()) return false;
    ++miss_count_;
    const uint64_t hash = compute_checksum(key);
    const Entry entry{static_cast<uint32_t>(hash >> (64 - kFingerprintBits)), tick_};
    const Entry previous = std::exchange(entries_[hash % entries_.size()], entry);
    partial_tick_bytes_ += byte_count;
    tick_ = (tick_ + partial_tick_bytes_ / tick_bytes_) & kTickMask;
    partial_tick_bytes_ %= tick_bytes_;
    const size_t max_tick_count = std::clamp<size_t>(
        kTicksPerCache * kLargeResultBytes / byte_count, kTicksPerCache, kMaxTickCount);
    return previous.fingerprint == entry.fingerprint &&
           ((entry.tick - previous.tick) & kTickMask) <= max_tick_count;
  }

 private:
  static constexpr size_t kCacheBytesPerEntry = 256;
  static constexpr size_t kMaxEntryCount = 8'000'000;
  static constexpr uint32_t kTicksPerCache = 32;
  static constexpr uint32_t kMaxTickCount = 4 * kTicksPerCache;
  static constexpr size_t kLargeResultBytes = 16 * kKibibyte;
  static constexpr int kFingerprintBits = 14;
  static constexpr int kTickBits = 18;
  static constexpr uint32_t kTickMask = (1U << kTickBits) - 1;

  struct Entry {
    uint32_t fingerprint : kFingerprintBits = 0;
    uint32_t tick : kTickBits = 0;
  };

  std::vector<Entry> entries_;
  uint64_t miss_count_ = 0;
  // A clock that advances with the missed bytes. Its unit follows the largest size of the cache.
  uint32_t tick_ = 0;
  size_t tick_bytes_ = 1;
  size_t partial_tick_bytes_ = 0;
};

}  // namespace cirrus::storage
