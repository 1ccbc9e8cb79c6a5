#pragma once

#include <algorithm>
#include <utility>

#include "roles/commit_proxy/commit_proxy.h"

namespace cirrus::commit_proxy {

// Sizes the window of bulk bytes that each tenant may have in flight.
class BulkWindow {
 public:
  explicit BulkWindow(const CommitProxyOptions& options)
      : min_bytes_(options.min_bulk_window_bytes), max_bytes_(options.max_bulk_window_bytes) {}

  void record_arrival(TenantId tenant, Instant now) {
    if (std::exchange(last_tenant_, tenant) != tenant) sharing_end_ = now + kSharingDuration;
  }

  void record_batch_latency(Duration latency) { latency_ += (latency - latency_) / 8; }

  // Whether several tenants have recently committed.
  bool is_shared(Instant now) const { return now < sharing_end_; }

  // The window grows with the latency, so that a slow cluster does not lower a tenant's rate.
  size_t get_byte_size(Instant now) const {
    if (!is_shared(now)) return max_bytes_;
    return std::min(max_bytes_, min_bytes_ * (1 + latency_ / kLatencyStep));
  }

 private:
  static constexpr Duration kSharingDuration = 1s;
  static constexpr Duration kLatencyStep = 15ms;

  size_t min_bytes_;
  size_t max_bytes_;
  TenantId last_tenant_ = 0;
  Instant sharing_end_;
  Duration latency_{};
};

}  // namespace cirrus::commit_proxy
