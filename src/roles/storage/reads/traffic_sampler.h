#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "base/random.h"
#include "protocol/shard_messages.h"

namespace cirrus::storage {

// Keeps a random sample of the recent operations, from which it estimates the traffic of ranges.
class TrafficSampler {
 public:
  // Receives some recent keys while the traffic is far above that of the last seconds.
  using SurgeHandler = std::function<void(std::vector<Bytes>)>;

  TrafficSampler(uint32_t sample_interval, uint64_t seed, Instant now, SurgeHandler report_surge)
      : sample_interval_(sample_interval),
        random_(seed),
        report_surge_(std::move(report_surge)),
        period_start_(now) {}

  // An operation counts once, and once more for each KiB.
  void record(BytesView key, size_t byte_count, bool is_write, Instant now) {
    countdown_ -= static_cast<int64_t>(1 + byte_count / kKibibyte);
    if (countdown_ < 0) add_sample(key, is_write, now);
  }

  // Sets the rates and the traffic split key of each element from its range.
  void estimate_traffic(std::vector<ShardLoad>& loads, Instant now);

 private:
  struct Sample {
    Instant time;
    Bytes key;
    uint32_t operation_count = 0;
    bool is_write = false;
  };

  void add_sample(BytesView key, bool is_write, Instant now);
  void discard_old_samples(Instant now);
  void check_for_surge(Instant now);

  uint32_t sample_interval_;
  Random random_;
  SurgeHandler report_surge_;
  Instant next_surge_check_time_;
  int64_t countdown_ = 0;
  std::deque<Sample> samples_;
  // samples_ represents all operations since this time.
  Instant period_start_;
};

}  // namespace cirrus::storage
