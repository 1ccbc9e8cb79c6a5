#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "base/time.h"

namespace cirrus {

// The rates are those of all proxies of one kind together.
struct PacingOptions {
  // The cluster starts at most one batch in this interval.
  Duration min_interval{};
  // Each proxy's interval grows with the transaction rate, to the maximum at the full rate.
  Duration max_interval{};
  double full_transactions_per_second = 1;
};

// Spaces out one proxy's batches. A batch costs a dozen messages whatever its size, so a busy
// cluster trades a little latency for fewer batches, and an idle one adds no delay.
class BatchPacer {
 public:
  BatchPacer(const PacingOptions& options, size_t proxy_count)
      : options_(options), proxy_count_(static_cast<int64_t>(proxy_count)) {}

  void count_transactions(size_t count) { transaction_count_ += count; }

  // Under contention latency limits the throughput, so only the minimum interval applies.
  Duration get_delay(Instant now, bool is_contended) const {
    const Duration interval =
        std::max(options_.min_interval * proxy_count_, is_contended ? Duration() : load_interval_);
    return std::max(batch_time_ + interval - now, Duration());
  }

  void record_batch_start(Instant now) {
    batch_time_ = now;
    if (now - period_start_ < kMeasurementPeriod) return;
    const double rate = static_cast<double>(std::exchange(transaction_count_, 0) * proxy_count_) /
                        to_seconds(now - std::exchange(period_start_, now));
    const double load = std::min(1.0, rate / options_.full_transactions_per_second);
    load_interval_ = from_seconds(to_seconds(options_.max_interval) * load);
  }

 private:
  static constexpr Duration kMeasurementPeriod = 50ms;

  PacingOptions options_;
  int64_t proxy_count_;
  Instant batch_time_;
  Instant period_start_;
  size_t transaction_count_ = 0;
  Duration load_interval_{};
};

}  // namespace cirrus
