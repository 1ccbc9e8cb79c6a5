#pragma once

#include <algorithm>

#include "protocol/identifiers.h"

namespace cirrus::commit_proxy {

// A number of bytes that falls at a constant rate, with versions as the clock.
class LeakyBucket {
 public:
  int64_t get_bytes(Version version, int64_t bytes_per_second) const {
    const double seconds = static_cast<double>(std::max<Version>(version - version_, 0)) /
                           static_cast<double>(kVersionsPerSecond);
    return static_cast<int64_t>(std::max(
        static_cast<double>(byte_count_) - seconds * static_cast<double>(bytes_per_second), 0.0));
  }

  // `byte_count` may be negative.
  void add_bytes(int64_t byte_count, Version version, int64_t bytes_per_second) {
    byte_count_ = std::max<int64_t>(get_bytes(version, bytes_per_second) + byte_count, 0);
    version_ = std::max(version_, version);
  }

 private:
  int64_t byte_count_ = 0;
  Version version_ = 0;
};

}  // namespace cirrus::commit_proxy
