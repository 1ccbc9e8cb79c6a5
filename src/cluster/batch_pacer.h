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
  // The interval of each proxy at the full rate. It takes precedence at any size of the cluster.
  Duration max_interval{};
  double full_transactions_per_second = 1;
  // Slow batches are half of their latency apart, until all proxies of one kind together start one
  // in this interval. Their own packets may be what slows the machines that answer them.
  Duration congested_interval{};
};

// Spaces out one proxy's batches. A batch costs many messages whatever its size, so the interval
// follows the measured rate and the measured latency of the batches. An idle proxy adds no delay.
class BatchPacer {
 public:
  BatchPacer(const PacingOptions& options, size_t proxy_count, size_t log_group_count)
      : full_rate_(options.full_transactions_per_second / static_cast<double>(proxy_count)),
        min_interval_(std::min(options.max_interval,
                               options.min_interval * static_cast<int64_t>(proxy_count) *
                                   std::clamp<int64_t>(log_group_count, 1, 4))),
        contended_interval_(log_group_count == 1 && proxy_count <= 2 ? min_interval_ / 4
                                                                     : min_interval_),
        max_interval_(options.max_interval),
        congested_interval_(options.congested_interval * static_cast<int64_t>(proxy_count)),
        interval_(min_interval_) {}

  // A higher latency lengthens the interval only by an eighth of itself.
  Duration get_max_paced_latency() const {
    return 2 * std::max(kMaxLatencyInterval, congested_interval_);
  }

  void count_transactions(size_t count) { transaction_count_ += count; }

  Duration get_delay(Instant now, bool is_contended) const {
    return std::max(batch_time_ + get_interval(is_contended) - now, Duration());
  }

  void record_batch_start(Instant now) {
    batch_time_ = now;
    ++open_batch_count_;
    if (now - period_start_ < kMeasurementPeriod) return;
    const double rate = static_cast<double>(std::exchange(transaction_count_, 0)) /
                        to_seconds(now - std::exchange(period_start_, now));
    const double load = std::min(1.0, rate / full_rate_);
    interval_ = std::max(min_interval_, from_seconds(to_seconds(max_interval_) * load));
  }

  void record_batch_end(Duration latency) {
    --open_batch_count_;
    latency_ = latency;
  }

 private:
  static constexpr Duration kMeasurementPeriod = 50ms;
  // The most that the whole latency of a network adds to the interval, at a low rate too.
  static constexpr Duration kMaxLatencyInterval = 3ms;

  // Under contention latency limits the throughput, so batches overlap more. They are still spread
  // evenly, because a long pause would follow a burst that reaches the limit of open batches.
  Duration get_interval(bool is_contended) const {
    const Duration latency = open_batch_count_ > 0 ? latency_ : Duration();
    if (is_contended) return std::max(contended_interval_, latency / 8);
    return std::max({interval_, std::min(latency, kMaxLatencyInterval),
                     std::min(latency / 2, congested_interval_), latency / 8});
  }

  double full_rate_;
  Duration min_interval_;
  Duration contended_interval_;
  Duration max_interval_;
  Duration congested_interval_;
  Duration interval_;
  Duration latency_{};  // Of the last batch that has ended.
  size_t open_batch_count_ = 0;
  Instant batch_time_;
  Instant period_start_;
  size_t transaction_count_ = 0;
};

}  // namespace cirrus
