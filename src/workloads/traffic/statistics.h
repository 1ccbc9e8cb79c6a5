#pragma once

#include <array>
#include <atomic>
#include <cstdint>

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

  // Returns the upper bound of the bucket at `fraction` of the samples, or 0 if there are none.
  Duration compute_quantile(double fraction) const;

 private:
  static constexpr int kPrecisionBits = 6;
  static constexpr int kMaxBits = 32;

  std::array<Count, (kMaxBits - kPrecisionBits + 1) << kPrecisionBits> buckets_;
};

// What the clients of one event loop have completed. Latencies of transactions include retries.
struct alignas(64) LoadStatistics {
  Count commit_count;  // Includes read-only transactions.
  Count write_commit_count;
  Count attempt_count;
  Count unknown_outcome_count;
  LatencyHistogram read_only_latency;
  LatencyHistogram writing_latency;
  // Single operations, if the session times them.
  LatencyHistogram read_version_latency;
  LatencyHistogram read_latency;
  LatencyHistogram commit_latency;

  void add(const LoadStatistics& other, int64_t factor);
};

}  // namespace cirrus::traffic
