#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/checksum.h"

namespace cirrus::storage {

// Fingerprints of the keys that a full cache has missed. They reach back several times as far as
// the cache, so they tell a popular key from one that is read only once.
class MissHistory {
 public:
  // It records nothing until the first call, and forgets everything when it grows.
  void adapt_to_cache(size_t cache_bytes) {
    const size_t count = std::min(cache_bytes / kCacheBytesPerFingerprint, kMaxFingerprintCount);
    if (count > 2 * fingerprints_.size()) fingerprints_.assign(count, 0);
  }

  bool is_recording() const { return !fingerprints_.empty(); }

  // Returns whether `key` was probably missed before.
  bool record_miss(BytesView key) {
    if (!is_recording()) return false;
    const uint64_t hash = compute_checksum(key);
    const auto fingerprint = static_cast<uint16_t>(hash >> 48);
    return std::exchange(fingerprints_[hash % fingerprints_.size()], fingerprint) == fingerprint;
  }

 private:
  static constexpr size_t kCacheBytesPerFingerprint = 128;
  static constexpr size_t kMaxFingerprintCount = 16'000'000;

  std::vector<uint16_t> fingerprints_;
};

}  // namespace cirrus::storage
