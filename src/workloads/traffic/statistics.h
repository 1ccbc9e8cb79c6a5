#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/time.h"

namespace cirrus::traffic {

// A count that one thread changes and any thread or process reads. It uses no locked instruction.
class Count {
 public:
  Count() = default;
  Count(const Count& other) : value_(other.get()) {}
  Count& operator=(const Count& other) {
    value_.store(other.get(), std::memory_order_relaxed);
    return *this;
  }

  int64_t get() const { return value_.load(std::memory_order_relaxed); }
  void add(int64_t amount) { value_.store(get() + amount, std::memory_order_relaxed); }

 private:
  std::atomic<int64_t> value_ = 0;
};

// Latencies from 1 microsecond to over an hour, with a relative error below 1.6%.
class LatencyHistogram {
 public:
  void record(Duration latency);

  // Adds `other` times `factor`; -1 gives the samples since an earlier snapshot.
  void add(const LatencyHistogram& other, int64_t factor);

  int64_t compute_sample_count() const;

  // The upper bound in microseconds and the sample count of each bucket that has samples.
  std::vector<std::pair<int64_t, int64_t>> list_buckets() const;

  // Returns the upper bound of the bucket at `fraction` of the samples, or 0 if there are none.
  Duration compute_quantile(double fraction) const;

 private:
  static constexpr int kPrecisionBits = 6;
  static constexpr int kMaxBits = 32;

  std::array<Count, (kMaxBits - kPrecisionBits + 1) << kPrecisionBits> buckets_;
};

// What the clients of one event loop have completed. Latencies of transactions include retries.
struct alignas(64) LoadStatistics {
  Count read_only_commit_count;
  Count write_commit_count;
  Count attempt_count;
  Count unknown_outcome_count;
  LatencyHistogram read_only_latency;
  LatencyHistogram writing_latency;
  // Single operations, if the session times them.
  LatencyHistogram read_version_latency;
  LatencyHistogram read_latency;
  LatencyHistogram commit_latency;
  // From the start of a writer's commit until a subscriber has its changes.
  LatencyHistogram delivery_latency;
  // From a key's earliest possible deadline until a read has found it absent.
  LatencyHistogram expiry_lag;

  int64_t get_commit_count() const {
    return read_only_commit_count.get() + write_commit_count.get();
  }
  void add(const LoadStatistics& other, int64_t factor);
};

}  // namespace cirrus::traffic
