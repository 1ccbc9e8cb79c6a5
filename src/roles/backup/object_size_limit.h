#pragma once

#include <algorithm>

#include "base/time.h"

namespace cirrus::backup {

// The size of a worker's next object of pages. Over a slow link it shrinks, so that the upload ends
// within the task's timeout and kMaxPageDelay.
class ObjectSizeLimit {
 public:
  explicit ObjectSizeLimit(size_t max_bytes) : max_bytes_(max_bytes), bytes_(max_bytes) {}

  size_t get_bytes() const { return bytes_; }

  // `duration` is a lower bound if the upload has failed or was cancelled.
  void record_upload(size_t byte_count, Duration duration) {
    constexpr Duration kTargetDuration = 10s;
    if (duration > kTargetDuration) {
      const double fraction = to_seconds(kTargetDuration) / to_seconds(duration);
      bytes_ =
          std::min(bytes_, static_cast<size_t>(static_cast<double>(byte_count) * fraction) + 1);
    } else if (2 * duration < kTargetDuration) {
      bytes_ = std::min(2 * std::max(bytes_, byte_count), max_bytes_);
    }
  }

 private:
  size_t max_bytes_;
  size_t bytes_;
};

}  // namespace cirrus::backup
