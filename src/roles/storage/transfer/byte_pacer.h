#pragma once

#include "base/token_bucket.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace cirrus::storage {

// Spreads a transfer evenly over time.
class BytePacer {
 public:
  BytePacer(Runtime& runtime, size_t bytes_per_second)
      : runtime_(runtime), bucket_(static_cast<double>(bytes_per_second), kMaxBurst) {}

  void set_bytes_per_second(double bytes_per_second) {
    bucket_.set_rate(bytes_per_second, runtime_.get_time());
  }

  // Returns once the rate covers `byte_count` more bytes.
  Task<> wait_for_bytes(size_t byte_count) {
    const Instant now = runtime_.get_time();
    bucket_.take_tokens(static_cast<double>(byte_count), now);
    if (const Duration delay = bucket_.get_delay(now); delay > 0s) co_await sleep_for(delay);
  }

 private:
  // How far a transfer may catch up after a delay.
  static constexpr Duration kMaxBurst = 15ms;

  Runtime& runtime_;
  TokenBucket bucket_;
};

}  // namespace cirrus::storage
