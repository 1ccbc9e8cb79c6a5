#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "base/time.h"

namespace cirrus::restore {

// Limits the bytes of a restore's running transactions. The limit grows until the cluster refuses
// some of them, or until they wait for long.
//
// Invariant: the limit is from a sixteenth of `max_bytes` to `max_bytes`.
class WriteWindow {
 public:
  explicit WriteWindow(size_t max_bytes)
      : max_bytes_(max_bytes),
        min_bytes_(std::max<size_t>(max_bytes / 16, 1)),
        limit_bytes_(min_bytes_) {}

  // Any room admits a transaction of any size.
  bool has_room() const { return in_flight_bytes_ < limit_bytes_; }
  size_t get_limit_bytes() const { return limit_bytes_; }

  void record_start(size_t byte_count) { in_flight_bytes_ += compute_weight(byte_count); }

  void record_end(size_t byte_count) { in_flight_bytes_ -= compute_weight(byte_count); }

  // Call it before record_end(). The limit is stable while a third of the bytes are late, or a
  // seventeenth are retried, so one slow proxy or team does not close the window for the others.
  void record_commit(size_t byte_count, Duration latency, bool was_retried) {
    const size_t weight = compute_weight(byte_count);
    min_latency_ = std::min(min_latency_, latency);
    if (was_retried || latency > min_latency_ + kMaxQueueDelay) {
      limit_bytes_ -= std::min(was_retried ? 4 * weight : weight / 2, limit_bytes_ - min_bytes_);
    } else if (in_flight_bytes_ > limit_bytes_ / 4) {
      limit_bytes_ += std::min(weight / 4, max_bytes_ - limit_bytes_);
    }
  }

 private:
  // It exceeds the jitter of a large cluster, and leaves most of the read window.
  static constexpr Duration kMaxQueueDelay = 600ms;
  static constexpr size_t kMaxTransactionCount = 4096;

  size_t compute_weight(size_t byte_count) const {
    return std::max(byte_count, max_bytes_ / kMaxTransactionCount);
  }

  size_t max_bytes_;
  size_t min_bytes_;
  size_t limit_bytes_;
  size_t in_flight_bytes_ = 0;
  Duration min_latency_ = Duration::max();
};

}  // namespace cirrus::restore
