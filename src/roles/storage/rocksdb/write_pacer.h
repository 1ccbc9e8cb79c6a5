#pragma once

#include <rocksdb/rate_limiter.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "base/bytes.h"
#include "base/token_bucket.h"

namespace cirrus::rocksdb_engine {

// Spreads the writes of several threads evenly over time. It replaces RocksDB 7.8's own limiter,
// which follows the wall clock and can leave the second of two writers waiting forever.
class WritePacer final : public rocksdb::RateLimiter {
 public:
  void SetBytesPerSecond(int64_t bytes_per_second) override {
    bytes_per_second_ = bytes_per_second;
  }
  int64_t GetBytesPerSecond() const override { return bytes_per_second_; }
  int64_t GetSingleBurstBytes() const override { return 256 * kKibibyte; }

  using RateLimiter::Request;
  void Request(int64_t byte_count, rocksdb::Env::IOPriority /*priority*/,
               rocksdb::Statistics* /*statistics*/) override {
    std::this_thread::sleep_until(reserve_time(byte_count, std::chrono::steady_clock::now()));
  }

  // Nothing reads these statistics.
  int64_t GetTotalBytesThrough(rocksdb::Env::IOPriority /*priority*/) const override { return 0; }
  int64_t GetTotalRequests(rocksdb::Env::IOPriority /*priority*/) const override { return 0; }

  // How far the writers may catch up after a delay.
  static constexpr Duration kMaxBurst = 4ms;

  // Returns when a write of `byte_count` that is requested at `now` may proceed.
  Instant reserve_time(int64_t byte_count, Instant now) {
    const std::scoped_lock lock(mutex_);
    // A token is one second of writing, so a new rate does not move the writes that already wait.
    bucket_.take_tokens(static_cast<double>(byte_count) / static_cast<double>(bytes_per_second_),
                        now);
    return bucket_.get_zero_balance_time();
  }

 private:
  std::atomic<int64_t> bytes_per_second_ = 64 * kGibibyte;
  std::mutex mutex_;
  TokenBucket bucket_{1, kMaxBurst};
};

}  // namespace cirrus::rocksdb_engine
