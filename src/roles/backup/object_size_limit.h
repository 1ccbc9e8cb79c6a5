#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace cirrus::backup {

// The size of a worker's next object. It starts low, and grows only by uploads of about that size,
// so the uploads of a burst end within the task's timeout and kMaxPageDelay over a slow link too.
class ObjectSizeLimit {
 public:
  explicit ObjectSizeLimit(size_t max_bytes)
      : max_bytes_(max_bytes), bytes_(max_bytes / kInitialDivisor + 1) {}

  size_t get_bytes() const { return bytes_; }

  // `duration` is a lower bound if the upload has failed or was cancelled.
  void record_upload(size_t byte_count, Duration duration) {
    constexpr Duration kTargetDuration = 10s;
    // An object exceeds the limit if one version does, so a slow upload may raise the limit too.
    if (duration > kTargetDuration) {
      const double fraction = to_seconds(kTargetDuration) / to_seconds(duration);
      bytes_ = static_cast<size_t>(static_cast<double>(byte_count) * fraction) + 1;
    } else {
      bytes_ = std::max(bytes_, (2 * duration < kTargetDuration ? 2 : 1) * byte_count);
    }
    bytes_ = std::min(bytes_, max_bytes_);
  }

 private:
  static constexpr size_t kInitialDivisor = 16;

  size_t max_bytes_;
  size_t bytes_;
};

// It also records an upload whose task is cancelled.
struct UploadTimer {
  Runtime& runtime;
  ObjectSizeLimit& size_limit;
  size_t byte_count = 0;
  Instant start_time = runtime.get_time();

  ~UploadTimer() { size_limit.record_upload(byte_count, runtime.get_time() - start_time); }
};

}  // namespace cirrus::backup
