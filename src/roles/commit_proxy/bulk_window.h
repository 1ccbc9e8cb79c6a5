#pragma once

#include <algorithm>

#include "roles/commit_proxy/commit_proxy.h"

namespace cirrus::commit_proxy {

// Beside other tenants, bytes stay in a window for this multiple of the time that they took.
inline constexpr int kBulkPauseFactor = 3;

// Sizes the window of bulk bytes that each tenant may have in flight.
class BulkWindow {
 public:
  explicit BulkWindow(const CommitProxyOptions& options)
      : min_bytes_(options.min_bulk_window_bytes), max_bytes_(options.max_bulk_window_bytes) {}

  void record_batch_latency(Duration latency) { latency_ += (latency - latency_) / 8; }

  // The window grows with the latency, so that a slow cluster does not lower a tenant's rate. It
  // also admits at least the rate of the other tenants together.
  size_t get_byte_size(bool is_shared, double other_bytes_per_second) const {
    if (!is_shared) return max_bytes_;
    const auto other_bytes =
        static_cast<size_t>(other_bytes_per_second * to_seconds(kCycleLatencyCount * latency_));
    return std::min(max_bytes_, std::max(other_bytes, min_bytes_ * (1 + latency_ / kLatencyStep)));
  }

 private:
  static constexpr Duration kLatencyStep = 15ms;
  // A window is reused after a commit, its application and a pause: about this many latencies.
  static constexpr int kCycleLatencyCount = 2 * (1 + kBulkPauseFactor);

  size_t min_bytes_;
  size_t max_bytes_;
  Duration latency_{};
};

}  // namespace cirrus::commit_proxy
