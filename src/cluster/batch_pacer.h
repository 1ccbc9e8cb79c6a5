#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "base/time.h"

namespace cirrus {

struct PacingOptions {
  // All proxies of one kind together start at most one batch in this interval, times the log
  // group count up to four. A small cluster starts four under contention.
  Duration min_interval{};
  // The interval of each proxy at the full rate, or twice that with four or more proxies.
  Duration max_interval{};
  double full_transactions_per_second = 1;
};

// Spaces out one proxy's batches. A batch costs a dozen messages whatever its size, so a busy or
// large cluster trades a little latency for fewer batches, and an idle one adds no delay.
class BatchPacer {
 public:
  BatchPacer(const PacingOptions& options, size_t proxy_count, size_t log_group_count)
      : full_rate_(options.full_transactions_per_second / static_cast<double>(proxy_count)),
        min_interval_(options.min_interval * static_cast<int64_t>(proxy_count) *
                      limit_scale(log_group_count, 4)),
        contended_interval_(log_group_count == 1 && proxy_count <= 2 ? min_interval_ / 4
                                                                     : min_interval_),
        max_interval_(options.max_interval * limit_scale(proxy_count / 2, 2)),
        interval_(min_interval_) {}

  void count_transactions(size_t count) { transaction_count_ += count; }

  // Under contention latency limits the throughput, so only the smallest interval applies.
  Duration get_delay(Instant now, bool is_contended) const {
    return std::max(batch_time_ + (is_contended ? contended_interval_ : interval_) - now,
                    Duration());
  }

  void record_batch_start(Instant now) {
    batch_time_ = now;
    if (now - period_start_ < kMeasurementPeriod) return;
    const double rate = static_cast<double>(std::exchange(transaction_count_, 0)) /
                        to_seconds(now - std::exchange(period_start_, now));
    const double load = std::min(1.0, rate / full_rate_);
    interval_ = std::max(min_interval_, from_seconds(to_seconds(max_interval_) * load));
  }

 private:
  static constexpr Duration kMeasurementPeriod = 50ms;

  // Bounds the latency that the size of the cluster adds.
  static int64_t limit_scale(size_t scale, int64_t limit) {
    return std::clamp<int64_t>(scale, 1, limit);
  }

  double full_rate_;
  Duration min_interval_;
  Duration contended_interval_;
  Duration max_interval_;
  Duration interval_;
  Instant batch_time_;
  Instant period_start_;
  size_t transaction_count_ = 0;
};

}  // namespace cirrus
