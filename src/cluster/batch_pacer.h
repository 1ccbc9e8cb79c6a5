#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "base/probe.h"
#include "base/time.h"
#include "cluster/connection_counter.h"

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
  // Fewer active connections never wait for ticks, so that a lone client's bursts do not slow it.
  size_t min_tick_connection_count = 8;
};

// Spaces out one proxy's batches. A batch costs many messages whatever its size, so the interval
// follows the measured rate and the measured latency of the batches. An idle proxy adds no delay.
//
// If many connections fill the batches, these also start only at ticks of the process's clock. A
// tick lasts at most half as long as a connection takes between its requests, so clients that send
// without a pause hardly wait for it. The lengths of all ticks differ by powers of two. The commit
// proxy and the read version proxy of one process therefore reach a log in the same packet.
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
        min_tick_connection_count_(options.min_tick_connection_count),
        interval_(min_interval_) {}

  // A higher latency lengthens the interval only by an eighth of itself.
  Duration get_max_paced_latency() const {
    return 2 * std::max(kMaxLatencyInterval, congested_interval_);
  }

  void record_request(uint64_t connection_id, size_t transaction_count, Instant now) {
    connections_.record_request(connection_id, now);
    ++request_count_;
    transaction_count_ += transaction_count;
  }

  size_t get_connection_count() const { return connections_.get_count(); }

  // Zero unless batches wait for ticks.
  Duration get_tick() const { return tick_; }

  Duration get_delay(Instant now, bool is_contended) const {
    Instant start_time = batch_time_ + get_interval(is_contended);
    if (!is_contended && tick_ > 0s) {
      const Instant time = batch_time_ + tick_ + tick_ / 2;
      start_time = std::max(start_time, time - time.time_since_epoch() % tick_);
    }
    return std::max(start_time - now, Duration());
  }

  void record_batch_start(Instant now) {
    batch_time_ = now;
    ++open_batch_count_;
    ++batch_count_;
    const Duration period = now - period_start_;
    if (period < kMeasurementPeriod) return;
    const double rate = static_cast<double>(transaction_count_) / to_seconds(period);
    const double load = std::min(1.0, rate / full_rate_);
    interval_ = std::max(min_interval_, from_seconds(to_seconds(max_interval_) * load));
    tick_ = choose_tick(period);
    period_start_ = now;
    transaction_count_ = request_count_ = batch_count_ = 0;
  }

  void record_batch_end(Duration latency) {
    --open_batch_count_;
    latency_ = latency;
  }

 private:
  static constexpr Duration kMeasurementPeriod = 50ms;
  // The most that the whole latency of a network adds to the interval, at a low rate too.
  static constexpr Duration kMaxLatencyInterval = 3ms;

  // Smaller batches may consist of requests that depend on each other.
  static constexpr size_t kMinTickBatchSize = 3;

  // Returns zero if batches need not wait for ticks. A long `period` has ended a pause.
  Duration choose_tick(Duration period) const {
    if (period >= 2 * kMeasurementPeriod || request_count_ < kMinTickBatchSize * batch_count_ ||
        get_connection_count() < min_tick_connection_count_) {
      return {};
    }
    const Duration request_gap = period * static_cast<int64_t>(get_connection_count()) /
                                 static_cast<int64_t>(request_count_);
    CIRRUS_PROBE("batches wait for ticks");
    Duration tick = max_interval_;
    while (tick > request_gap / 2) tick /= 2;
    return tick;
  }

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
  size_t min_tick_connection_count_;
  Duration interval_;
  Duration tick_{};
  Duration latency_{};  // Of the last batch that has ended.
  size_t open_batch_count_ = 0;
  Instant batch_time_;
  Instant period_start_;
  ConnectionCounter connections_;
  // Since period_start_.
  size_t transaction_count_ = 0;
  size_t request_count_ = 0;
  size_t batch_count_ = 0;
};

}  // namespace cirrus
